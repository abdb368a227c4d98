# FEED10: A later version that states no fact left the earlier one

**Who found it:** a model tester.

**How it showed:** A Procedure that went from `completed` to `preparation` still closed its care gap.

**Cause:** The reader sent no row for such a status.

**Fix:** It sends a retraction with the lowest rank, so the usual step from a draft to a fact opens no item. An undated one is comparable with no status, and disputes a stored fact. The retraction of empty lists was not reused: its rank made every undated draft dispute the version after it.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`, and `WithdrawalPropertiesTest`.

**Cost:** One row for each such resource.

**Stored by 0.4.0:** Nothing shows the skipped version. Import it again.
