# An earlier Patient ended a dispute

**Who found it:** a model tester.

**How it showed:** Another person's result was filed.

**Cause:** Any accepted statement cleared the id.

**Fix:** Only the disputed record itself can, within one import.

**Test:** `FhirReferenceTest.anEarlierPatientResourceDoesNotEndADispute`.
