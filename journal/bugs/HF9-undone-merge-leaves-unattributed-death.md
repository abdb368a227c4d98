# HF9: An undone merge left a death with the living survivor

**Who found it.** A model tester, with random histories on three nodes.

**How it showed.** A split of 0.2.0 left a death on B without its report ([I1](I1-split-keeps-death.md)). After the upgrade, B was merged into C and split back, and C stayed deceased.

**Cause.** A merge passes on any death, but a split returned only one with a report or a steward's write.

**Fix.** A death with neither returns to the member that brought it.

**Test.** `DemographicsTest#undoneMergeReturnsADeathThatAnEarlierSplitLeftWithoutItsReport`.
