# XH3: A replica without a store kept a member from being suspended

**Who found it:** a model tester, in a recorded run. 0.4.0 has the same code.

**How it showed:** One node had an empty disk, and a member's evaluation threw on the other two. The partition halted until the empty node was stopped.

**Cause:** A suspension needed the same failure on every reachable replica. The empty one could neither replay nor copy, so it never reported one.

**Fix:** A node reports the partitions that await a copy or keep failing for another cause, and those replicas count as unreachable. The first attempt omitted the queued copies, and the tester's script, which depends on their order, failed in one of two runs. Ignoring every closed store would have been simpler, but would also ignore a replica that fails at an entry that it has already served.

**Test:** `HaltedPartitionTest.onlyAReplicaThatCanReplayDelaysASuspension`.
