# IC5: A merge counted visits twice, and a split not at all

**Who found it.** A model tester, on the fix of K63.

**How it showed.** A merge of 5,001 visits into a member with none got 413. A split gave an existing member 13,000.

**Cause.** The merge counted the planned survivor, which already included the merged member. A split had no check.

**Fix.** Both compare with the stored target.

**Test.** `PatientRaceTest#mergesAndSplitsCountEachMovedVisitOnce`.
