# A corrected Medication left its orders unchanged

**Who found it:** a model tester.

**How it showed:** A later import changed amlodipine to metformin, and the member stayed clear.

**Cause:** The drug is copied into the order, and nothing remembered from where.

**Fix:** The cluster keeps each order's Medication, and a change flags the order's patient. The order cannot be corrected in place, since its revision has not changed. A first fix kept this in the state directory, which failed on another machine and after a restore. The rows are keyed by the Medication's version, so a lookup skips the orders that are current. It costs two rows per such order, and a request per 1,000 orders or Medications. Orders that an earlier release imported are known once they are imported again.

**Test:** `FhirReferenceTest.aMedicationChangeFlagsEveryOrderFromAnyStateDirectory`.
