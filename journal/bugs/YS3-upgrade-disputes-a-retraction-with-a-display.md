# YS3: The upgrade disputes a retraction that stated a display

**Who found it:** a model tester, beside [YS1](YS1-upgrade-revives-retracted-finding.md). No release had it.

**How it showed:** Under 0.4.0 a retraction stated a `display` that its finding lacked. The upgrade disputed it and opened a review.

**Cause:** Probably that the upgrade's check requires every stated field to match, as a new retraction must.

**Open.** No fix was tried, and there is no test.
