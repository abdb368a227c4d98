# A control record above the header was quarantined

**Who found it:** a model tester.

**How it showed:** The import exited with 1, and one such item held the watermark.

**Cause:** The fix of TA13 took it for a damaged row.

**Fix:** An invalid line is a title if it fills at most three cells, or if its patient cell is no identifier and it lacks a column or has words there. A control record with every column is still quarantined, because an invalid row can have the same bytes.

**Test:** `DelimitedReaderTest.ignoresAControlRecordAboveAShortHeader`.

Expected to fail: `DelimitedReaderTest#ignoresAControlRecordThatFillsEveryColumn`.
