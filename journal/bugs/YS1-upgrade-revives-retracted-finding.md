# YS1: The upgrade revived a finding that was rightly retracted

**Who found it:** a model tester. A regression from the upgrade's [check of findings](SYNC1-retraction-withdraws-another-finding.md).

**How it showed:** On 0.4.0, a clinician recorded one allergy, with one date, for two duplicate members and retracted the first. The members were merged. After the upgrade the retracted allergy was back, and both were `disputed`, with reviews and notices.

**Cause:** The replay ran on the merged chart, and kept only the last of equal findings as a candidate. That one was in another chart when the retraction was applied.

**Fix:** Every finding that fits is a candidate, so a withdrawn one that fits counts as right.

**Test:** `FindingsAfterUpgradeTest.aRightRetractionIsNotConfusedWithAnEqualFindingOfAMergedMember`.
