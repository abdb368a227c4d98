# A valid quoted note stopped its file

**Who found it:** a model tester.

**How it showed:** It was reported as an unclosed quote.

**Cause:** The check only counted separators. An unclosed quote that a later one closes is valid syntax, so no count tells the two apart: a stricter one caused LB2.

**Fix:** Two stray quotes enclose the end of one row and the start of another, so a field's last and first lines are joined and tested as one row. The file stops if they have a row's shape, if a line is a valid row, or if the enclosing row has a wrong number of fields. Any other line with a row's shape, such as nine readings in a file of nine columns, is ambiguous: the enclosing row is loaded, and an item names both patients. The shape needs no valid value, unlike in the second fix, which let an invalid row vanish. Prose, a line without a number and one that lacks two or more columns are text, since a valid note can have the same bytes.

**Test:** `DelimitedReaderTest.readsAQuotedFieldWithAsManySeparatorsAsARow`, `refusesAQuoteThatIncludesAnInvalidRowWithNoSharedValue` and `loadsAndReportsARowWhoseQuotedLineMayBeAnotherRow`; `QuarantineItemTest.aQuotedLineThatMayBeARowNamesBothPatients`.

**Since 0.4.0:** fixed, and the tests replaced, as [file-completeness](../file-completeness.md) describes.
