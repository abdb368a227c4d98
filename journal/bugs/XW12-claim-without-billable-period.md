# XW12: A claim without `billablePeriod` was quarantined

**Who found it:** a model tester.

**How it showed:** A claim with a diagnosis and dated items loaded nothing.

**Cause:** A diagnosis had no other date.

**Fix:** A line without a date takes that of the claim's first service.

**Test:** `RecordHistoriesTest` with `withdrawal-histories.txt`.
