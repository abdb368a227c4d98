# Gaps in syncs, access and restores

Models found all of these. The earlier history of the lettered ids is in `bugs/`. Unless named, the tests are in `RefusalAndDisclosureTest` and `RestoredActionsTest`.

| Id | Decision | Rejected, or left |
|---|---|---|
| NEW45 | A replaced token's empty sync gets 200 once, if the device's last sync listed packages, and otherwise 401 before any entry. A refused CDS call also recorded a sync, and no longer does | Always 401 brings GA4 back. Always 200 never tells an old client to get the new token |
| TG4, IB8 | `DeviceSync` stores a stated `noticesAfter`, which confirms if it reaches the package. After a recall that stated one, an omission alone no longer confirms | A client that never states one is confirmed as before, since it could otherwise never confirm its last package. After a reassignment any stated cursor counts, because the Java tablet resets it |
| NEW15 | Without a valid package, an action has a clinician only if no reassignment or restore lies between the cited time and the sync | "The same clinician at the backup and at the sync" is wrong for A, B, A. So every action on a lost package is anonymous, and raises no notice |
| K10 | A sync without `lastVerdictTime` that may predate the restore, and finds the cursor past the backup's, opens one review per device and restore | 409 with the backup's cursor repeats for ever once the client renumbers. The review is a false alarm if the same installation moved the cursor without storing a reply's time |
| Restore review | Its severity is `unknown` from engine version 4 | Reading the cited version: its number may have been used again |
| G6 | For an id of several members, each is compared by itself and the caseload selects. A prefetched name must not contradict; without one, a first card asks for a check | Refusing every such id breaks clients that follow the manual of 0.3.0. The reply still shows that some other member has the id |
| G15 | A read of text without ids is in the trails of all members of its source. Quarantine items had the same gap | Searching the text for ids misses names, and is unbounded |
| L14 | The optional `sourceToken` makes the entry depend on that credential. Devices and users were already covered by the epoch register, except for changes of nodes, which now are | A vouch, compaction or backup has no entry, and can start just after a revocation |
| O10 | The 503 has no diagnosis. `TwoNodeStatusTest` asserts that, in place of the expected failure | Monitors need `adminToken` or `/metrics` while there is no quorum |
| Restored mappings | Written atomically and synced | No test drops unsynced writes here |

`RestoreTest.onlyAnActionOnALostPackageGoesToReview` is such a false alarm of K10: one client uploads twice without `lastVerdictTime`. Its requests equal those of two
installations, so the test now expects both reviews.
