# A late attempt of a batch undid the next import

**Who found it:** a model tester.

**How it showed:** A delayed request put 30 resumed orders on hold again.

**Cause:** Ingestion ignored `Idempotency-Key`, and ordered undated changes by arrival.

**Fix:** It honours the key for batches with ties, at a stored row per such batch.

**Test:** `RepeatedImportTest.aLateAttemptOfABatchDoesNotUndoTheNextOne`.
