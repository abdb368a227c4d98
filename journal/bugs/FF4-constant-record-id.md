# FF4: A forgotten `$` made all rows one record

**Who found it:** a model tester, as a lead.

**How it showed:** With `recordId: Rx`, the rows of a file replaced each other.

**Cause:** Anything without `$` is a constant.

**Fix:** A layout does not fit a file if its `patientId` or `recordId` has no column, and one of its constants is a column's name.

**Test:** `DelimitedValuesTest`.
