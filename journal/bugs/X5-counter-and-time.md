# X5: `versionId` was compared with a time

**Who found it:** a model tester.

**How it showed:** A correction without `issued` lost.

**Cause:** Both were one revision number.

**Fix:** The directory keeps the latest counter, and stores a higher one above the highest revision. Sources of kind `claims`
still compare the numbers.

**Test:** `RecordHistoriesTest`, "versionId orders versions whose times are missing or equal".

**Expected-to-fail test of the open part:** `OpenFilingIssuesTest.aHigherVersionIdWithoutATimeIsAppliedOrFlaggedInAClaimsSource`.
