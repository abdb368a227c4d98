# NC2: A retraction fitted a moved finding that was already withdrawn

**Who found it:** a model, by trying a lead in one process.

**How it showed:** An allergy was filed under another member and retracted there. The retraction, without `recordId`, of an equal allergy of the first member was then a conflict, so that allergy stayed until a review.

**Cause:** `MovedFindings` referred a retraction to every fitting finding that had ever been moved.

**Fix:** It refers only to effective ones.

**Cost:** None known.

**Test:** `FindingReviewTest.aRetractionDoesNotFitAMovedFindingThatIsAlreadyWithdrawn`, seen failing without the fix. The neighbouring lead is disproved by `aSuspendedMembersRetractionFlagsBothSidesOfASplit`.
