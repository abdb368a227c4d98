# RC27, RC28: A live majority waits for a witness, or after a lease (open; no safe fix)

**Who found it.** A model reviewer; a model tester reproduced both.

**How it showed.** RC27: two of five voters paused, two others died, and the three that ran needed an operator.
RC28: early in one voter's outage a second was down for 15 s after a crash, and needed a vouch.

**Cause.** Voter B excludes A, with witness C, and then B and C lose contact. B cannot tell whether C is dead, nor C whether B is. Three runs start that way:

1. C is dead and A returns. To serve, B must at some time commit with A.
2. B has crashed and restarts after a longer time. To serve, B must recover through C alone.
3. C is only cut off. B commits with A as in run 1, crashes, returns on its earlier disk, and reaches only C.

In run 3, B and C see what they see in run 2, and lose the entry if they serve. So for any delay, a rule serves in run 1 before it, or in run 2 after it, but not both.
A lease only chooses that delay.

**What was tried.** In the model, a voter that ends its exclusion alone serves in RC27, and a witness that ignores the lease serves in RC28. Each loses an entry.
A refused connection is no proof of a crash, because a firewall also refuses. A record on B's disk is rolled back in run 3.
The argument holds for five voters too, with both witnesses in C's role. A lease there would end RC27's wait, but a slow restart during a zone's loss would then need a vouch, and that takes three lost voters instead of four.

**Test.** `ProtocolModelTest.unsafeMutantsEndTheWaitsForAWitnessAndAfterALease`, with the counterexamples `WITNESS_MISSES_WITHDRAWAL`, `BOTH_WITNESSES_MISS_WITHDRAWAL` (five voters) and `LEASE_ENDS_BEFORE_RESTART`.
Expected to fail: `majorityCommitsAfterTheLossOfAllWitnesses` and `majorityCommitsAfterASlowRestartEarlyInAnOutage`.
