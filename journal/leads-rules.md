# Leads of the core, history and rules testers

| Lead | Result |
|---|---|
| A result coded only with a CPT code reads as overdue | Confirmed, and fixed with C12. |
| A variant that no rule reads does not contradict | Confirmed: E13. |
| A preview skips rules for which a new set classifies a code | Confirmed, and fixed with C9. |
| A retained recommendation gets a new rule version with its old summary | Confirmed, and fixed with C4. |
| C11 through `cannotAssess` records | Run with 2,000 members of 18 unclassified records each, with texts past the 200 characters that are kept, on 1 GiB heaps. No node stopped. The first sync got 504 at a load average near 90, and the next two 200. |
| C11 through a page of reviews | Confirmed, and fixed with G18. |
| A resend reads 16 device records of 5 MB | Read, not run: that scan now ends at a page's byte limit. |
| `tie`, `namespace`, scope `linked` and sources' identity events are untested | The core simulation generates them; see [the investigations](investigations-rules.md). No bug. |
| `reissueRevision`, `groupPrefix`, chart limits and compact requests are untested | Not tried again. They have `ReissueTest`, `RecordGroupTest`, `ChartStorageTest` and the simulator's compact client. |
| An unknown rule keeps its old version | C4. |
| A package shows 20 facts of a list | The manual now says so. |
| H5's queued replies stop a node in time, or concurrent merges stall | H5's script passes. Longer runs and concurrent large merges were not tried. |
| `registerPatients` answers from a voided plan | Read, not run: since H4 it returns the stored reply. |
| Node changes, backups, lost unsynced writes, wrong clocks and cache eviction are not in the recorded workload | Not added to it. |
| A restore's review shows "Warning" for a critical recommendation | The version may be lost and its number used again, so the review has a fixed text and severity. Left as it is. |
| A code map accepts the target system `LOINC.` | Read, not run: its codes stay unclassified, and so are flagged. |
| A bundle's `distinctive: TRUE` is refused | The message names the accepted values. Left as it is. |
