# HG6: A restated death that 0.2.0 had dropped stayed with the living survivor

**Who found it.** A model tester, on the fix of HF4, which caused it.

**How it showed.** 0.2.0 merged a deceased member and left the survivor alive. After the upgrade a steward stated that date, and the undone merge left both deceased.

**Cause.** The edit counted as a new date, which stays in a split.

**Fix.** On a living member, an edit confirms an effective report of its date.

**Test.** `DemographicsTest#restatedDeathThatAnEarlierMergeDroppedLeavesWithItsIdentifier`.
