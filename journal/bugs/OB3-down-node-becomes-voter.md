# OB3: An added node that was down became a voter

**Who found it.** A model tester.

**How it showed.** The grown cluster never created its log, which needs all its voters.

**Cause.** [O9](O9-growth-with-dead-second-node.md)'s fix checked only the members.

**Fix.** `add` gives the added nodes 20 s to answer, leaves silent ones out of the vote, and changes nothing unless three nodes run. The cost: new nodes
must be started before `add`, as the manual has always said.

A voter that dies between that check and the restart must still return, if only with an empty disk at its address. Choosing other voters afterwards was rejected:
nodes with the first and the second configuration could each form a majority.

**Test.** `GrowthTest.addedNodeThatIsDownChangesNothing`.
