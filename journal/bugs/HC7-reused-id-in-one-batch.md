# The second of two items with one id in a batch was dropped

**Who found it:** a model tester.

**How it showed:** The batch was acknowledged with one item.

**Cause:** The fix of LA14 compared only with stored items.

**Fix:** It also compares with the batch's earlier items.

**Test:** `QuarantineBatchTest.otherContentUnderAnIdOfTheSameBatchOpensAnItem`.
