# K22: A corrected claim stayed with its first patient

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A misfiled hospice claim suppressed a critical alert.

**Cause:** Claims had no directory.

**Fix:** `ClaimMoves` keeps an entry per claim, which costs a directory read and write for each. A claim that its source marks as
a version moves, and any other is disputed, which makes the suppressed rule `cannotAssess`. Moving on equal content lost other
patients' claims (RA1). Claims of earlier releases move once they are imported again (OB15).

**Test:** `RecordFilingTest.aCorrectedClaimLeavesItsFirstPatientUnlessTheIdIsANumberWithinEachPatient`; `DisputedRecordTest`.
