# K19: Gateways kept content from a diverged replica that had died

**Who found it.** A model tester.

**How it showed.** A package had the wrong evidence 10 s after the replica's death.

**Cause.** Only that replica's report of its divergence dropped the caches.

**Fix.** They are also dropped when a replica that served a partition alone is lost. One that diverges beside serving peers and dies before the next exchange of digests stays undetected.

**Test.** `ReportDecisionsTest.cachesAreDroppedOnlyWhenAReplicaThatServedAloneIsLost`.

**Still open.** Caches are kept when a replica is lost before its latest digest is compared. The test checks the cache generation, not cached content.
Expected to fail: `ReportDecisionsTest#cachesAreDroppedWhenAReplicaIsLostBeforeItsDigestIsCompared`.
