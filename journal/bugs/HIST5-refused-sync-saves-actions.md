# HIST5, HA1: A refused sync had saved its actions

**Who found it:** two model testers.

**How it showed:** An incremental sync got 401 from its second entry, after a revocation (HIST5). A sync got 503 when its node's catalog closed after the commit (HA1).

**Cause:** Each step after the commit converted its own failures, and two let some through.

**Fix:** `SyncService.runAfterCommit` wraps every step after the first commit, and turns any refusal into 504. A reply is also 504 if only its repeated entry was complete, because its read notices were then not applied.

**Test:** `RepeatedSyncTest.aFailureAfterTheCommitIsNoRefusal`. The race with a revocation is covered only by the reproduction on a cluster.
