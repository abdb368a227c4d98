# NH4: A cancelled report left its results unflagged

**Who found it:** a model tester, as a lead; a model repeated it on a cluster.

**How it showed:** A preliminary potassium stayed effective, without an item, after its DiagnosticReport was cancelled.

**Cause:** The fix of R20 covered only `entered-in-error`.

**Fix:** A report with either status flags its patient, unless the import also withdraws each of its results. The results have statuses of their own, so the report retracts none.

**Cost:** A report whose results an earlier import withdrew opens an item. The import's index of references has two more keys per withdrawn Observation.

**Test:** `FhirElementsTest#aCancelledReportFlagsResultsThatAreNotWithdrawn`, seen to fail.
