# HE5: A split gave a merged target 13,000 visits

**Who found it.** A model tester, on the fix of IC5.

**How it showed.** The target was merged into a third member, and the split got 200.

**Cause.** The check skipped every merged target.

**Fix.** It skips only one that is merged into the split member, which has all of those visits already.

**Test.** `PatientRaceTest#splitCountsTheVisitsOfATargetThatIsMergedElsewhere`.
