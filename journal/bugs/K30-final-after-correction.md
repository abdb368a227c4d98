# K30: A final without OBR-22 lost to a correction

**Who found it:** a model tester, from the project's own notes.

**How it showed:** 4.2, corrected to 4.4, then 6.8 gave 4.4. After a deletion the sender got `AA` for a quarantined result.

**Cause:** Only retractions started a reissue, and the reply did not name the items that the gateway opened.

**Fix:** A new report also follows a correction. The reply to a batch lists such items, also for a resend, so the listener answers
`AE` with the cause. A dispute gets `AA`, because its message is effective. The item shows the row, and is decided by a correction
or a steward, not by a replay.

**Test:** `ReissueTest`; `RecordHistoriesTest`, "a new final follows a correction";
`RecordFilingTest.aFrameThatTheClusterQuarantinesHasACause`.
