# A valid quoted note stopped its file

**Who found it:** a model tester.

**How it showed:** It was reported as an unclosed quote.

**Cause:** The check only counted separators. An unclosed quote that a later one closes is valid syntax, so no count tells the two apart: a stricter one caused LB2.

**Fix:** Such a field stops the file only if its row has another number of fields than the header, or one of its lines is a row: it translates, or it has every column and repeats a value of the enclosing row. An invalid row that shares no value with the row that swallowed it reads as text.

**Test:** `DelimitedReaderTest.readsAQuotedFieldWithAsManySeparatorsAsARow`, `QuarantineItemTest.aQuotedNoteWithManySeparatorsIsNoError`.

Expected to fail: `DelimitedReaderTest#refusesAQuoteThatIncludesAnInvalidRowWithNoSharedValue`.
