# CA12, CA13: Marks of missing values and of texts were taken for ids

**Who found it:** a model tester.

**How it showed:** Rows with the id `NULL` or `#N/A` replaced each other (CA12). A patient id such as `="123"` or `'123` never reached its member (CA13).

**Cause:** `Cell` refused only blanks and numbers in a spreadsheet's format.

**Fix:** Such marks quarantine the row, as a blank does. A patient id loses the wrapper and invisible characters. Record ids keep them, so that later versions still find what 0.4.0 stored.

**Test:** `DelimitedValuesTest`.

**Stored by 0.4.0:** Wrapped patient ids are in the list of unlinked patients. Link them to their members; see [VF2](VF2-link-under-wrapped-id-gets-no-rows.md).
