# Leads on the gateway's limits

Models listed these without reproducing them.

| Lead | Result |
|---|---|
| Resends, previews and notices read many events at once | Confirmed for resends ([C15](bugs/C15-reused-sequences.md)). All three now read in batches. |
| A page of reviews repeats large explanations | Confirmed, and fixed with [G18](bugs/G18-conflict-explanations.md). |
| A large chart is unreadable over a slow link | The same cause as [H5](bugs/H5-stalled-import.md). At 100 Mbit/s, all five nodes now answer for a chart of 30 MB, within 3.1 s. |
| Large reissued reports push a record's directory entry past the log's limit | By the code, 100 reports can take 50 MB. A further report is now quarantined past 8 MiB (`RecordLimitsTest`). An entry that 0.2.0 stored near 32 MiB stays. |
| Long chains of merges overflow the stack | The traversal is now iterative. The last of 1,472 chained members was read. |
| `merged-ids` is cubic in a member's identifiers | Confirmed: [G22](bugs/G22-merged-ids-cubic.md). |
| Unfinished uploads without a token make `/health` answer 429 | A caller without a token now has a share per route. With 2,800 such requests for `/metrics`, 247 were refused and `/health` answered 200. Requests for `/health` itself from the same host can still use its share. |
| Refusals under network partitions | Run only for revoked tokens ([K52](bugs/K52-lagging-revocation.md)). |
| The bundled rules accept a revoked token | Fixed with K52. |
| A second `asOf`, or `validAt` on another route, is ignored | Both get 400 (`TimeLimitsTest`). Other known names are still ignored where they have no meaning. |
| An unpaired surrogate in a field's name fails a whole sync | Confirmed: [G20](bugs/G20-surrogate-in-field-name.md). |
| The limit of 12 MiB leaves a tablet without advice | Never silently: the web tablet warns, and the Java tablet's report has the time. It could last through a visit: [G21](bugs/G21-large-packages-displace-others.md). |
| A page of reviews reads charts without a bound | 200 reviews of different versions on a chart of 240,000 facts took 13 to 16 s, and were complete. One chart is in memory at a time. Unchanged, because a limit on bytes read would change a past page as the chart grows. |
| A CDS call records the whole caseload | Confirmed by the code: [G23](bugs/G23-cds-call-records-caseload.md). |
| A request gets 409, and its delayed attempt with the same `Idempotency-Key` applies later | Confirmed: [G24](bugs/G24-refused-write-applies-later.md). |

`ReaderFuzzTest` passed with 150,000 bodies for each of three readers (seed 7), and later with 100,000 (seed 11). With the compact reader of 0.2.0 it fails within its default 5,000.
