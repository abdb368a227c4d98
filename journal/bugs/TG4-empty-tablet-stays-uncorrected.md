# TG4: A tablet without packages stays uncorrected in a trace

**Who found it.** A model tester. It is a cost of the fix of [I4](I4-late-sync-confirms-recall.md); 0.2.0 confirmed such a tablet.

**How it showed.** A tablet dropped its only package when the visit ended. After a split and four syncs, the trace still listed it in `uncorrectedDevices`.

**Cause.** The stored record of a sync without packages or actions equals that of an abandoned first request. The tablet is confirmed once it has either.

**Fix.** None has been attempted. Undoing I4 would again report offline tablets as corrected, which is worse. The request's `noticesAfter` shows that it
follows the package, so storing it in `DeviceSync` should fix this. The reference model and the history checker would need the same rule.

**Test.** `SplitTest#emptyTabletConfirmsWithACursorAfterItsPackage`, which is expected to fail.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).
