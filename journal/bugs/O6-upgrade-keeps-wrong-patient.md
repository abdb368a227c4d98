# O6: A correction left a result of 0.1.0 on the wrong patient

**Who found it:** a model tester.

**How it showed:** Both patients had the result.

**Cause:** A record without a namespace was adopted only with the same time of day.

**Fix:** A row that is marked as a correction adopts it.

**Test:** `ImportUpgradeTest`, on data that the unchanged releases wrote: the correction of the patient;
`RecordFilingTest.onlyACorrectionOrAnEqualResultTakesARecordWithoutANamespaceFromItsPatient`.
