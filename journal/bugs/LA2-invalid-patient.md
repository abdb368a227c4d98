# An invalid Patient disputed nothing

**Who found it:** a model tester.

**How it showed:** Another person's results were filed.

**Cause:** It gave no statement to compare.

**Fix:** Its readable demographics are compared. If there are none, its records wait for its item.

**Test:** `FhirReferenceTest.anInvalidPatientResourceIsStillComparedWithItsMember`.
