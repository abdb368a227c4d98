# IA6: A report of the same date could remove a steward's death

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** A split or a reversal left the member alive.

**Cause.** A death was attributed by its date alone.

**Fix.** `MemberHistory.findStewardDeath` judges the version that wrote the death, with the identifiers that the member had then.

**Test.** `SplitTest#stewardsValuesStayWhenAnAgreeingIdentifierLeaves`,
`DemographicsTest#mergedReportOfTheSameDateDoesNotOwnAStewardsDeath`.
