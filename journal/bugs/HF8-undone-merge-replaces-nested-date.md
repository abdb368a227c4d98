# HF8: An undone merge replaced a steward's date of death

**Who found it.** A model tester, with random histories on three nodes.

**How it showed.** B had its date from the merged A, whose source then reported another. After a merge into C and its split, B had the source's date.

**Cause.** A restored member kept its death only if a steward had written it on that member itself.

**Fix.** It also keeps that of a merged member that follows it.

**Test.** `DemographicsTest#undoneMergeKeepsTheStewardsDateOfANestedMember`.
