# VS2: A retraction misses a finding that a reviewer has moved

**Who found it:** a model tester.

**How it showed:** A split disputed an allergy, and its nurse retracted it offline. A reviewer filed it under the split's target before she synced. The retraction was rejected as `unknownObservation` without a review, and the target kept the allergy.

**Cause:** `FindingRecorder` sees only the cited member's effective findings, and a filing changes no identity version.

**Fix:** The gateway reads the cited member's chart, and follows each fitting finding that a filing withdrew from it (`MovedFindings`). The retraction is then `observationInDoubt`, and disputes the finding in its new chart. A filing under an unrelated member, which only a restore allows, names that member in the withdrawal.
The same work found FS1: a retraction that cited the other side of a split did not dispute a finding that a reviewer then left where it was.

**Cost:** One chart read for a sync that retracts a finding of a member who was ever merged or split, or in a restored cluster. Such a request saves no action while that member's partition is halted.

**Test:** `FindingReviewTest.aRetractionReachesAFindingThatWasFiledUnderAnotherMember` and the two tests after it. `FindingPropertiesTest` no longer exempts the case, and now discards reviews.
