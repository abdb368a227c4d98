# HB1: After an undone merge, the living member was dead

**Who found it.** A model tester, on the second version of the identity fixes.

**How it showed.** A steward had corrected a reported date of death, and the source had withdrawn its report.

**Cause.** The later withdrawal made the source the author of the steward's death.

**Fix.** A steward's write of a death marks the member's reports as redundant.

**Test.** `SplitTest#stewardsCorrectedDeathOutlivesItsReportAndAnUndoneMerge`.
