# OB3: An added node that was down became a voter

**Who found it.** A model tester.

**How it showed.** The grown cluster never created its log, which needs all its voters. A vouch was refused, because no node had a log.

**Cause.** [O9](O9-growth-with-dead-second-node.md)'s fix checked only the members, and no check covers a node that dies after it.

**Fix.** `add` gives the added nodes 20 s to answer, leaves silent ones out of the vote, and changes nothing unless three nodes run. The cost: new nodes
must be started before `add`, as the manual has always said.

If a voter dies after that check, the other two create the log once an operator vouches for both, and the dead one is then replaced like any other.
A node without a log accepts a vouch only in a successor history of whose first election it has not heard.

**Why it needs the vouch.** Compare that run with one in which n1 and n3 create the log and acknowledge a write that n2 never gets, n3 stops, and n1 returns with a copy of its disk
from before its restart. Assumption A2 holds, since n3 keeps its disk. n1 and n2 see the same in both runs, so creating a log in the first loses the write in the second.
Choosing other voters afterwards fails in the same way.

**Test.** `GrowthTest.addedNodeThatIsDownChangesNothing` and `vouchedVotersCreateTheLogWithoutOneThatDiedAfterTheCheck`.
