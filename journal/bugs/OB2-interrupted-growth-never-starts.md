# OB2: An interrupted growth left a cluster that no command started

**Who found it.** A model tester.

**How it showed.** After Ctrl-C while `nodes add n2 n3` stopped n1, every start and the repeated `add` timed out.

**Cause.** [K2](K2-rolled-back-first-node.md)'s fix. The voter had recorded the growth, the new configuration was written only after the stop, and `add` waited for a ready node.

**Fix.** The configuration is written before the stop, so any start continues the growth. For an interruption before that, `add` also accepts a voter that waits for its new configuration.

**Test.** `GrowthTest.repeatedCommandContinuesAfterTheVoterWasPrepared`.
