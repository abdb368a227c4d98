# S10: The log grew without bound with two of four nodes down

**Who found it.** A model tester.

**How it showed.** A survivor ran out of memory.

**Cause.** Truncation needed a majority of all members for the catalog. It also needs two replicas of each partition, and nothing bounded the log while one had fewer.

**Fix.** The catalog needs a majority of the reachable members, and at least two. If a partition lacks replicas and the log exceeds its budget, a node counts
as dead after 30 s, so the partition is copied and truncation resumes. If the log reaches three times its entry budget first, no node is ready until the partition has its replicas.
That costs availability, but no node crashes, and `nodes add` and backups still work.

Truncating through what a single replica has flushed was rejected: an old disk on that node would then lose acknowledged writes.

**Ticks.** Idle ticks still added about 3 KB of heap a second. They could not simply stop, because nodes take their absence for a lost leader, and `nodes add` needs nodes that follow the log.
A leader with a full log now stops them and says so in its polls' replies, and a node that has applied its last entry counts as following. On five processes with the limit lowered to 50 entries,
the index stood still for 30 s apart from a backup's entry, and the cluster was ready again once the lost replicas had been replaced.

A store that failed to open still added a barrier with each attempt, which `FullLogTest` found. It now takes the end that the idle log confirms.

**Test.** `FullLogTest` fills the log of a real node and watches it for 60 s. `ReportDecisionsTest.logIsTruncatedWhileHalfOfTheCatalogsReplicasAreDown`, `partitionWithOneRunningReplicaIsRepairedEarlySoThatTheLogIsTruncated`
and `requestsAreRefusedWhileAReachableVoterHasAFullLog`; `NodesCommandTest.nodeIsAddedWhileTheLogIsFull` and `backupIsTakenWhileTheLogIsFull`.
`ReplicatedLogTest.logWithSuspendedTicksDoesNotGrowAndConfirmsItsEnd` replaces a test that expected no ticks in any idle log, which would also stop its time.
