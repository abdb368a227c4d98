# I4: An abandoned sync marked an offline tablet as corrected

**Who found it.** A model tester, on 0.2.0.

**How it showed.** 30 requests waited in a paused node and committed after a split. The trace listed no uncorrected device.

**Cause.** Any sync after the change without the package confirmed its recall, also one that the tablet had sent before it got the
package.

**Fix.** From engine 3, a sync confirms only if it shows that it is newer than the package: it follows the recall, holds a package
at least as new, or saves an action. Dropping requests whose connection has closed was rejected: it misses a pause after that
check, and a proxy that delays. The cost is that a tablet with erased storage, whose request is identical to an abandoned one, is
confirmed one sync later, and not until it has a package or an action.

**Test.** `SplitTest#abandonedSyncDoesNotConfirmARecall`. The reference model and the history checker expected the old
confirmation, and now compute the new one exactly.
