# CA111: Rows after a later header that fits no layout are read under the first header

**Who found it:** a model tester, on 0.4.0.

**How it showed:** In two concatenated CSV files, the second header was quarantined as a row. The rows after it were saved with their ids swapped, and the watermark was set.

**Cause:** `DelimitedReader.readRows` takes a line for data if no layout fits it, however many column names it has.

**Fix:** Open. Fail the file at such a line.

**Test:** None yet.
