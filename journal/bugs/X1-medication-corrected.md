# A corrected Medication left its orders unchanged

**Who found it:** a model tester.

**How it showed:** A later import changed amlodipine to metformin, and the member stayed clear.

**Cause:** The drug is copied into the order, and nothing remembered from where.

**Fix:** The state directory remembers each order's Medication, and a change flags the order's patient. Orders that were imported elsewhere, or by an earlier release, are not known. The order cannot be corrected in place, since its revision has not changed.

**Test:** `FhirReferenceTest.aMedicationThatChangesWithoutItsOrderFlagsThePatient`.

**Expected-to-fail test of the open part:** `OpenFilingIssuesTest.aMedicationChangeFromAnotherStateDirectoryIsAppliedOrFlagged`.
