# CA15, CA16: Columns of a delimited file were left unread

**Who found it:** a model tester.

**How it showed:** A file of fills was read by the layout of a roster (CA15), and `$DX#` skipped `DX01` to `DX09` (CA16). Both imports succeeded.

**Cause:** The first layout without a missing column won, and `#` stood only for the unpadded numbers.

**Fix:** A layout loses to one that reads more further columns than it lacks; if that one lacks any, the file fails. The highest count of matches alone would refuse hospice and home health claims, which have some columns of an inpatient claim. `#` matches any digits.

**Test:** `DelimitedValuesTest`.

**Not changed:** A `#` pattern that matches no column is still accepted if its layout has another fact, because mappings rely on that for optional columns.
