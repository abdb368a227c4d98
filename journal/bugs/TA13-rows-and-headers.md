# Rows above the header were dropped, and a second header was ignored

**Who found it:** a model tester.

**How it showed:** A sorted file lost a result with exit status 0. Rows under a second header were read in the first order of columns.

**Cause:** Every line before the header was a title, and every line after it a row.

**Fix:** A valid row above the header is loaded, and a later header replaces the first. An invalid row above the header still counts as a title.

**Test:** `DelimitedReaderTest.readsAValidRowAboveTheHeader` and `readsEachRowUnderTheHeaderBeforeIt`.

Expected to fail: `DelimitedReaderTest#reportsAnInvalidRowAboveTheHeader`.
