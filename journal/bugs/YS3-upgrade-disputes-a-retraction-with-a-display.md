# YS3: The upgrade disputes a retraction that stated a display

**Who found it:** a model tester, beside [YS1](YS1-upgrade-revives-retracted-finding.md). No release had it.

**How it showed:** Under 0.4.0 a retraction stated a `display` that its finding lacked. The upgrade disputed it and opened a review.

**Cause:** The upgrade's check required every stated field to match, as a new retraction must.

**Fix:** If no finding fits, the one that 0.4.0 withdrew counts as right unless it contradicts a stated field.

**Cost:** None known.

**Test:** `FindingsAfterUpgradeTest.aFieldThatTheWithdrawnFindingLacksMattersOnlyIfAnotherFindingHasIt`, which failed without the fix.
