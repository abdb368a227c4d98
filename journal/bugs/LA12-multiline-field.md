# A valid quoted note stopped its file

**Who found it:** a model tester.

**How it showed:** It was reported as an unclosed quote.

**Cause:** The check only counted separators.

**Fix:** The field's first line must also complete its row exactly.

**Test:** `QuarantineItemTest.aQuotedNoteWithManySeparatorsIsNoError`.
