# A valid quoted note stops its file (open)

**Who found it:** a model tester.

**How it showed:** It was reported as an unclosed quote.

**Cause:** The check only counted separators.

**Fix:** None. Requiring the field's first line to complete its row let an unclosed quote swallow rows silently (LB2, found by a model tester), which is worse, so it was undone.

**Test:** `QuarantineItemTest.aQuotedNoteWithManySeparatorsIsNoError`, expected to fail.
