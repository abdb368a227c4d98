# Rows above the header were dropped, and a second header was ignored

**Who found it:** a model tester.

**How it showed:** A sorted file lost a result with exit status 0. Rows under a second header were read in the first order of columns.

**Cause:** Every line before the header was a title, and every line after it a row.

**Fix:** A line above the header is a row if it is valid or has a row's shape, by the test of LA12, and is then loaded or quarantined. A later header replaces the first.

A short invalid row has the bytes of a title, so no test of the text finds it, and each further case of that test caused a regression ([LD3](LD3-control-record-quarantined.md)).
The loader now asks the ledger instead: any other line is quarantined if its patient's column has a linked patient. It costs one request per title line.

**Open:** an invalid row of a patient who is not linked yet counts as a title if it is short or its id has no digit. Keeping an item for it would open one for every title.

**Test:** `DelimitedReaderTest.readsAValidRowAboveTheHeader`, `reportsAnInvalidRowAboveTheHeader`, `reportsADamagedRowAboveTheHeader`, `ignoresATitleWithSeparators` and `readsEachRowUnderTheHeaderBeforeIt`.
`TitleLineTest.aLineThatNamesAMemberIsQuarantined`.

**Since 0.4.0:** fixed, and the tests replaced, as [file-completeness](../file-completeness.md) describes.
