# LC4: A discharge missed the stay of a merged id

**Who found it:** a model tester.

**How it showed:** After an A40, the discharge of a visit without PV1-19 left the stay open beside an ended copy.

**Cause:** The id of such a visit contains the patient id.

**Fix:** A change takes the id under a merged patient if only that exists.

**Test:** `MergedPatientRecordTest`.
