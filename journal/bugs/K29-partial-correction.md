# K29: A correction replaced the wrong repeated OBX

**Who found it:** a model tester, from the project's own notes.

**How it showed:** 4.3 replaced 6.8 instead of 4.1.

**Cause:** Repeats were numbered by position.

**Fix:** The directory matches by observation time. If that is equal too, a partial correction is quarantined.

**Test:** `RecordHistoriesTest`, the two cases on repeated results.
