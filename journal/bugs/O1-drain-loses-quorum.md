# O1: A drain removed the quorum and reported success

**Who found it.** A model tester.

**How it showed.** With two of five nodes down, the cluster stopped for good.

**Cause.** The planner put zones before reachability, no step checked for a majority, and the status showed uncommitted voters.

**Fix.** The plan and each step need a reachable majority, and the status shows committed voters.

**Test.** `PlannerTest.plannedVotersHaveAReachableMajority`. `MembershipTest.changeThatWouldLeaveNoReachableMajorityIsRefused`.
