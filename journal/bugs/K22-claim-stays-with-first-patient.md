# K22: A corrected claim stayed with its first patient

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A misfiled hospice claim suppressed a critical alert.

**Cause:** Claims had no directory.

**Fix:** `ClaimMoves` keeps an entry per claim, which costs a directory read and write for each. Ids may be unique only within a
patient, so a FHIR claim moves by id, and any other only with equal code and time, and if no patient has used the id for another
claim. Moving on equal content alone removed a fill of another patient in an existing test. Claims of earlier releases move once
they are imported again.

**Test:** `RecordFilingTest.aCorrectedClaimLeavesItsFirstPatientUnlessTheIdIsANumberWithinEachPatient`.
