# K30: A final without OBR-22 lost to a correction

**Who found it:** a model tester, from the project's own notes.

**How it showed:** 4.2, corrected to 4.4, then 6.8 gave 4.4. After a deletion the sender got `AA` for a quarantined result.

**Cause:** Only retractions started a reissue, and the reply did not name the items that the gateway opened.

**Fix:** A new report also follows a correction. The item shows the row, but cannot be replayed.
**Open:** the listener answers `AA` for a row that the gateway quarantines, because the reply does not name such items.

**Test:** `ReissueTest`; `RecordHistoriesTest`, "a new final follows a correction";
`RecordFilingTest.aFrameThatTheClusterQuarantinesHasACause`.
