# HF4: A steward's date of death was attributed to an equal report

**Who found it.** A model tester, on three nodes.

**How it showed.** After a report, a steward's `alive`, the steward's death with that date and the source's reversal, an undone merge swapped who was deceased.

**Cause.** The edit rewrites the reports as redundant in its own entry, which looked like a source's write.

**Fix.** Only an effective report can be the author of a death, and only a patient that had a death can have reversed one.

**Test.** `DemographicsTest#stewardsDeathWithTheDateOfAnOverruledReportSurvivesAnUndoneMerge`.
