# FL2: A node with a hung disk kept its partitions' recomputation

**Who found it.** A model tester, in 2 of 11 runs.

**How it showed.** With one follower's disk hung, 77 of 200 critical alerts of visited members were not issued in 40 s.

**Cause.** Only apply lag moved a partition to another driver. Apply runs from memory, so it kept up while the driver's thread waited for a read. The matcher and the other tasks of one node were chosen by readiness alone.

**Fix.** A node reports when its recomputation has made no progress for 3 s, or one of those tasks for 30 s, and the next candidate takes over.
The failure detector's `slowDisk` would not do: it measures the log's sync, so it misses a non-voter and a separate `logDir`.

**Test.** `StalledRecomputationTest`; `ReportDecisionsTest.nodeWithAStalledTaskRunsSharedTasksOnlyIfAllHaveOne`.
