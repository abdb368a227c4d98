# LOG5: A node without a route to the leader was ready

**Who found it.** A model tester.

**How it showed.** With only its link to the leader cut, a node passed `/ready` and refused every sync and read.

**Cause.** Readiness needed only entries, which a third voter supplied.

**Fix.** A node that receives entries for 0.5 s without reaching a leader is not ready until it reaches one. An election, in which no entries arrive, does not count.
It also stops driving recomputation, and is not the designated member.

The cost: the node, or its whole zone, serves nothing during the cut. Forwarding submissions through a voter would avoid that, and was not built.

**Test.** `NodeFaultReadinessTest.nodeThatReceivesEntriesButReachesNoLeaderIsNotReady`.
