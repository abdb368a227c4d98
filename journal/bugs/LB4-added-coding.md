# An added coding flagged a Medication's orders

**Who found it:** a model tester.

**How it showed:** Each order got an item.

**Cause:** The fix of X1 took any difference in codes for another drug.

**Fix:** Only a lost code or another number of ingredients counts.

**Test:** `FhirReferenceTest.aMedicationThatChangesWithoutItsOrderFlagsThePatient`.
