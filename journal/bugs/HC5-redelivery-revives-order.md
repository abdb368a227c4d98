# HC5: A redelivery revived a cancelled order

**Who found it:** a model tester, while checking the fixes.

**How it showed:** After `NW`, `CA` and a `DC` without a drug, the repeated `NW` made the order effective.

**Cause:** The ending took its content from any earlier row, across the cancellation.

**Fix:** An ending that follows a cancellation has no content, whichever arrives first.

**Test:** `RecordHistoriesTest`, the two cases with a cancellation and a discontinuation.
