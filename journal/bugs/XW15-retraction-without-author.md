# XW15, FS2: A retraction in review flagged nothing

**Who found it:** a model tester (XW15), and a model tester's lead (FS2).

**How it showed:** After a restore lost a reassignment, a resent retraction had no clinician. Its finding, from another tablet, stayed unflagged, and filing the retraction got 404. A retraction for a suspended member flagged nothing after the member's repair (FS2).

**Cause:** With an unknown author, only the same device's findings fitted. A suspended member's chart is not read, so no finding fitted.

**Fix:** If either author is unknown, any device's finding fits. Only a reviewer can withdraw it, unless the device is the same. A retraction for a suspended member flags its fact type.

**Test:** `FindingReviewTest.aRetractionWithoutAnAuthorReachesAnotherDevicesFinding`, `aFindingWithoutAnAuthorIsRetractedFromAnotherDeviceOnlyByReview` and `SuspensionTest.retractionDuringASuspensionFlagsTheRepairedMember`.
