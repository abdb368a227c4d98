# The reply to a resent batch omitted its quarantined rows

**Who found it:** a model tester.

**How it showed:** After a lost reply, the sender took an unsaved row for saved.

**Cause:** A batch with ties is not planned again, and only the plan had the list.

**Fix:** The entry stores the list with the request's id.

**Test:** `RepeatedImportTest.aResentBatchWithATieRepeatsItsQuarantineCauses`.
