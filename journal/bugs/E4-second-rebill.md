# E4: A second rebill was dropped

**Who found it:** a model tester.

**How it showed:** 30 days, then 3, then 30 again stayed 3.

**Cause:** Rows counted as a resend if each was stored, in whatever order.

**Fix:** They must now repeat the stored order, or end in the present state. A repeat with a reversal that ends otherwise is
quarantined.

**Test:** `RecordFilingTest.aSecondRebillStandsAlsoWithoutARevisionTime`.
