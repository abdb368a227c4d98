# LOG8: A restarted node waited for its incoming copies

**Who found it.** A model tester.

**How it showed.** After a rolling restart during a repair no node was ready, although every partition had two replicas.

**Cause.** The start waited for every partition of the node, and the planner began the next copy as each ended.

**Fix.** It waits only for the partitions of which the node is already a replica. It still waits for those after a disk's replacement, so that a rolling replacement that follows `/ready` loses nothing.

**Test.** `SupervisionSimulationTest.nodeStartsWithoutAPartitionOnlyIfItIsMerelyReceivingIt`.
