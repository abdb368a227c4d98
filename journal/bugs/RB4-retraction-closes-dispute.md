# RB4: A retraction for the wrong patient closed the dispute

**Who found it:** a model tester, while checking the fixes.

**How it showed:** The right patient lost the result too, and no item remained.

**Cause:** K21's fix closed the item on any higher revision.

**Fix:** Only an active one closes it, also if a retraction came between them.

**Test:** `DisputedRecordTest.aRetractionDoesNotDecideOneRevisionForTwoPatients`, `QuarantineItemTest.aCorrectionAfterARetractionDecidesOneRevisionForTwoPatients`.
