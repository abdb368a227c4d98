# Rows above the header were dropped, and a second header was ignored

**Who found it:** a model tester.

**How it showed:** A sorted file lost a result with exit status 0. Rows under a second header were read in the first order of columns.

**Cause:** Every line before the header was a title, and every line after it a row.

**Fix:** A line above the header is a row if it is valid or has a row's shape, by the test of LA12, and is then loaded or quarantined. A later header replaces the first.

**Test:** `DelimitedReaderTest.readsAValidRowAboveTheHeader`, `reportsAnInvalidRowAboveTheHeader`, `reportsADamagedRowAboveTheHeader`, `ignoresATitleWithSeparators` and `readsEachRowUnderTheHeaderBeforeIt`.
