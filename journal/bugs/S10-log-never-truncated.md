# S10: The log grew without bound with two of four nodes down (partly open)

**Who found it.** A model tester.

**How it showed.** A survivor ran out of memory.

**Cause.** Truncation needed a majority of all members for the catalog. It also needs two replicas of each partition, and nothing bounded the log while one had fewer.

**Fix.** The catalog needs a majority of the reachable members, and at least two. If a partition lacks replicas and the log exceeds its budget, a node counts
as dead after 30 s, so the partition is copied and truncation resumes. If the log reaches three times its entry budget first, no node is ready until the partition has its replicas.
That costs availability, but no node crashes, and `nodes add` and backups still work.

Truncating through what a single replica has flushed was rejected: an old disk on that node would then lose acknowledged writes.

**Still open.** Until the partition has its replicas, idle ticks add about 3 KB of heap a second, which by that rate fills a 1 GiB heap in about three days.
The ticks cannot simply stop: nodes take their absence for a lost leader, and `nodes add` needs nodes that follow the log. Another liveness signal would be a
new protocol, and was not attempted.

**Test.** `ReportDecisionsTest.logIsTruncatedWhileHalfOfTheCatalogsReplicasAreDown`, `partitionWithOneRunningReplicaIsRepairedEarlySoThatTheLogIsTruncated`
and `requestsAreRefusedWhileAReachableVoterHasAFullLog`; `NodesCommandTest.nodeIsAddedWhileTheLogIsFull` and `backupIsTakenWhileTheLogIsFull`.
Expected to fail: `ReplicatedLogTest.idleLogDoesNotGrowWithoutTruncation`.
