# K25: FHIR statuses were flattened

**Who found it:** a model tester, from the project's own notes.

**How it showed:** A differential diagnosis was a diagnosis, and 55 days of stopped hospice care were none.

**Cause:** The statuses were not kept.

**Fix:** The verification status is a qualifier. A stopped procedure that lasted days counts as performed.

**Test:** `RecordHistoriesTest`, the differential diagnosis and the procedures.
