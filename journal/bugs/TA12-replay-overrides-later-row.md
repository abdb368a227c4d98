# A replayed reversal cancelled the later rebill

**Who found it:** a model tester.

**How it showed:** The alert was gone without a flag.

**Cause:** Tied rows are ordered by arrival, and a replay arrives last.

**Fix:** A replayed row states when it was quarantined. It opens an item if it overrides a tied row that arrived since, or ends any tied row. Sorting it in is impossible: the ledger keeps no order within a batch, and no trace of a rebill that equals its bill. So a same-day reversal without a rebill is flagged too.

**Test:** `RepeatedImportTest.aReplayedReversalDoesNotSilentlyCancelItsRebill`.
