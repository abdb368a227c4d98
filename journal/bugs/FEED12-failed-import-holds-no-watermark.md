# FEED12, CA11: A failed import held no watermark

**Who found it:** a model tester.

**How it showed:** A file that failed before its first record (FEED12), or was abandoned after 1,000 bad rows (CA11), opened no item, and the next watermark passed its fills. Nor did a killed import.

**Cause:** `Importer.reportUnreadRecords` skipped both cases, and only a running importer could report anything.

**Fix:** Every file that fails opens the item. Before it reads a file, an import registers a session, as a listener does, so a kill leaves the hold in the cluster. An item at the start was rejected, because it would count as quarantined during every import. From engine version 5, the session's timeout item names an import.

**Test:** `FailedImportTest`.

**Cost:** Two log entries for each import. A watermark waits for the imports of its source that were running when it was stated.
