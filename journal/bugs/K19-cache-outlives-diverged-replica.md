# K19: Gateways kept content from a diverged replica that had died

**Who found it.** A model tester.

**How it showed.** A package had the wrong evidence 10 s after the replica's death.

**Cause.** Only that replica's report of its divergence dropped the caches.

**Fix.** They are dropped whenever a replica that has served is closed or unreachable, since its last answers always follow its last reported digest.
A first fix covered only a replica that served alone. The cost, which was not measured: the version caches are empty after each loss of a node and each move of a replica.

**Test.** `ReportDecisionsTest.cachesAreDroppedWhenAReplicaIsLostBeforeItsDigestIsCompared` and `cachesAreDroppedOnceForAClosedReplicaAndNotDuringAnElection`.
They check the cache generation, not cached content.
