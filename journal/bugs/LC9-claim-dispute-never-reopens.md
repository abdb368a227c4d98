# LC9: A claim's dispute never reopened

**Who found it:** a model tester.

**How it showed:** A claim that returned to a patient after its retraction was with two patients, without an item.

**Cause:** The new dispute had the id of the closed one.

**Fix:** The id counts the retractions.

**Test:** `DisputedRecordTest.aClaimThatReturnsAfterItsRetractionIsDisputedAgain`.
