# VS2: A retraction misses a finding that a reviewer has moved (open)

**Who found it:** a model tester.

**How it showed:** A split disputed an allergy, and its nurse retracted it offline. A reviewer filed it under the split's target before she synced. The retraction was rejected as `unknownObservation` without a review, and the target kept the allergy.

**Cause:** `FindingRecorder` sees only the cited member's effective findings, and a filing changes no identity version.

**Next step:** Return `observationInDoubt` if a filing withdrew a fitting finding after the cited package, and follow that finding to its holder.

**Test:** `FindingReviewTest.aRetractionReachesAFindingThatWasFiledUnderAnotherMember`, which is expected to fail. `FindingPropertiesTest` exempts this case.
