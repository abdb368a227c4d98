# Two installations with one device id lost an action in a restore

**Who found it:** a model tester.

**How it showed:** The second filled the first's sequence with a placeholder, and the first never resent it.

**Cause:** A tablet detected a restore only by a cursor below its own.

**Fix:** A sync states the time of its last verdict, and gets 410 with the backup's cursor if a restore lost it. Naming the restore in the reply was rejected: new actions would be saved before the lost ones. A client that omits `lastVerdictTime` behaves as before.

**What remains has no fix:** Without `lastVerdictTime`, two installations that send sequences 1 and 2 send the same requests as one that resent 1 and continued. The second must be accepted, so the first gets only a review. Expected to fail: `RestoredActionsTest.anotherInstallationHidesNoLostAction`.

**Test:** `RestoredClientTest.aLostActionPrecedesNewOnesAlthoughAnotherInstallationUsedItsSequence`, `TabletSequenceTest`, `sequence-faults.test.ts`.

**Since 0.3.0.** See [the later decision](../sync-and-access-gaps.md).
