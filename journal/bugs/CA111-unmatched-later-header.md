# CA111: Rows after a later header that fits no layout are read under the first header

**Who found it:** a model tester, on 0.4.0.

**How it showed:** In two concatenated CSV files, the second header was quarantined as a row. The rows after it were saved with their ids swapped, and the watermark was set.

**Cause:** `DelimitedReader.readRows` takes a line for data if no layout fits it, however many column names it has.

**Fix:** A line without a number or date that has two names of a layout, or of the current header, and fits no layout fails the file, which holds the watermark. A column name that starts with a digit no longer hides a header.

**Test:** `DelimitedValuesTest`. The tester's script asked for a flag on a member whose source its set-up had just made current, so a copy checks the held watermark and that no row is shifted.

**Stored by 0.4.0:** The header is a quarantine item, and the shifted rows are under unlinked patients. Correct the header and import the file again.
