# A repeated or late batch applied its ties again

**Who found it:** a model tester.

**How it showed:** Two versions of an order gave four revisions, and a late attempt undid the next import.

**Cause:** Ingestion ignored `Idempotency-Key`.

**Fix:** It honours the key for batches with ties. An import derives each key from its files and the previous batch's system time. Fixed keys were rejected: if an early batch changed, it would be applied again and a later one would not.

**Test:** `RepeatedImportTest.aRepeatedImportAddsNoRevisionOfAnUndatedOrder`.
