# WL1: After a restore, a sync beside a halted partition got no packages

**Who found it.** A model tester, with random resends beside a halt.

**How it showed.** After a restore, a client without `lastVerdictTime` saved an action, and that member's partition halted. Its later syncs got 504, and so neither the other members' packages nor their recalls.
Clients whose first action was in another partition, or whose review was already open, got 202 with their packages.

**Cause.** The check for reused sequences runs after the sync, and reads the first action after the restore. Its failure replaced the partial reply.

**Fix.** The check's failure does not replace an incomplete reply. The client then keeps its cursors, so a later sync opens the review.

A sync that needs the halted partition only for this check still gets 504: its complete reply would advance `noticesAfter`, and end the check.

**Cost.** The review waits for the partition, as before.

**Test.** `RepeatedSyncTest.theCheckForReusedSequencesAfterARestoreWaitsForAHaltedPartition`, which failed without the fix.
