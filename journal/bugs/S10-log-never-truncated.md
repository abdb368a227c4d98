# S10: The log grew without bound with two of four nodes down

**Who found it.** A model tester.

**How it showed.** A survivor ran out of memory.

**Cause.** Truncation needed a majority of all members for the catalog.

**Fix.** It needs a majority of the reachable members, and at least two. A partition that has fewer than two running replicas still keeps the log until it is repaired.

**Test.** `ReportDecisionsTest.logIsTruncatedWhileHalfOfTheCatalogsReplicasAreDown`.

**Still open.** A partition with one of three replicas running prevents truncation.
Expected to fail: `ReportDecisionsTest#logIsTruncatedWhileAPartitionHasOneRunningReplica`.
