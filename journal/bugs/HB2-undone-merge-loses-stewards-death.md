# HB2: An undone merge lost a steward's death

**Who found it.** A model tester, on the second version of the identity fixes.

**How it showed.** The steward had removed a reported death, and later recorded the same date.

**Cause.** The overruled report counted as the author.

**Fix.** As HB1.

**Test.** `SplitTest#stewardsCorrectedDeathOutlivesItsReportAndAnUndoneMerge`.
