# RD38: A resent batch was applied again despite its key

**Who found it:** a model tester.

**How it showed:** The rows of a resent batch were older than the system time of its reply. The manual was changed instead of the code.

**Cause:** Only batches with ties stored their request id, to save a row on every node.

**Fix:** Every batch stores it, with its receipt. The manual's exception is gone.

**Test:** `RepeatedImportTest.aResentBatchRepeatsItsSystemTime`.

**Cost:** One catalog row on every node for each batch with a key, and so for each MLLP message. Such rows never expire.
