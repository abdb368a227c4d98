# O9: Growth beside a dead second node stopped the cluster

**Who found it.** A model tester.

**How it showed.** The new log waited for the dead node.

**Cause.** It became an initial voter.

**Fix.** Voters are chosen among reachable and added nodes. With fewer than three of those, `add` is refused before it changes anything.

**Test.** `GrowthTest.deadSecondNodeDoesNotBecomeAVoter`.
