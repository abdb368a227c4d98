# Leads on the gateway's limits

A model tester listed these for 0.2.0 without reproducing them.

| Lead | Result |
|---|---|
| Resends, previews and notices read many events at once | Confirmed for resends ([C15](bugs/C15-reused-sequences.md)). All three now read in batches. |
| A page of reviews repeats large explanations | Confirmed, and fixed with [G18](bugs/G18-conflict-explanations.md). |
| A large chart is unreadable over a slow link | The same cause as [H5](bugs/H5-stalled-import.md), whose fix covers it. Not run on a limited link. |
| Large reissued reports push a record's directory entry past the log's limit | By the code, 100 reports can take 50 MB. A further report is now quarantined past 8 MiB (`RecordLimitsTest`). An entry that 0.2.0 stored near 32 MiB stays. |
| Long chains of merges overflow the stack | The traversal is now iterative. The last of 1,472 chained members was read. |
| `merged-ids` is cubic in a member's identifiers | True by the code, for up to 5,000 ids of one source. Not run, and not changed. |
| Unfinished uploads without a token make `/health` answer 429 | A caller without a token now has a share per route. With 2,800 such requests for `/metrics`, 247 were refused and `/health` answered 200. Requests for `/health` itself from the same host can still use its share. |
| Refusals under network partitions | Run only for revoked tokens ([K52](bugs/K52-lagging-revocation.md)). |
| The bundled rules accept a revoked token | Fixed with K52. |
| A second `asOf`, or `validAt` on another route, is ignored | Both get 400 (`TimeLimitsTest`). Other known names are still ignored where they have no meaning. |
| An unpaired surrogate in a field's name fails a whole sync | Unchanged: the JSON parser refuses the document. |

`ReaderFuzzTest` passed with 150,000 bodies for each of three readers (seed 7). With the compact reader of 0.2.0 it fails within its default 5,000.
