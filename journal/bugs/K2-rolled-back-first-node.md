# K2: A rolled-back first node serves its old history (partly open)

**Who found it.** A model tester.

**How it showed.** While the grown cluster was paused, a copy of its first node acknowledged a write that was then lost.

**Cause.** The copy had no record of the growth.

**Fix.** `nodes add` now makes the sole voter record the growth before any configuration changes, so a copy from then on never serves. For an earlier copy that no other node reaches, no fix exists: its files, and the messages that it receives, equal those of a one-node cluster that restarts, which must serve. Any program therefore behaves alike in both cases, unless a one-node cluster depends on something outside its machine.

**Test.** `GrowthTest.soleVoterRepairsItsStoresAndEndsItsHistoryBeforeTheRestart`. Expected to fail: `isolatedCopyOfTheFirstNodeFromBeforeTheGrowthDoesNotServe`.
