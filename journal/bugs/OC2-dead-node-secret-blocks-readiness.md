# OC2: A stopped node's secret kept the other from becoming ready

**Who found it.** A model tester, in the first fix of [SB1](SB1-stale-secret-wins-tie.md).

**How it showed.** n2 ran once with another `clusterSecret` and was stopped. After a pause of 5 s, n1 answered 503 until its restart.

**Cause.** n2's last report still made a tie, which n1 won only while it stayed ready.

**Fix.** That of SB1: the recorded secret wins a tie.

**Test.** `ReportDecisionsTest#onlyTheClusterSecretOfMostNodesServes`, whose tie has no ready node.
