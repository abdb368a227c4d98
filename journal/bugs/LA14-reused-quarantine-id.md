# An item with a used id was dropped

**Who found it:** a model tester.

**How it showed:** Its patient was not flagged.

**Cause:** Only ids were compared.

**Fix:** Other content under a used id is stored under a digest.

**Test:** `QuarantineBatchTest.otherContentUnderAUsedIdOpensAnItem`.
