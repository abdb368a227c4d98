# A control record above the header was quarantined

**Who found it:** a model tester.

**How it showed:** The import exited with 1, and one such item held the watermark.

**Cause:** The fix of TA13 took it for a damaged row.

**Fix:** An invalid line is a title if it fills at most three cells, or has text without a digit, such as `HDR`, in the patient's column. The ledger decides whether such a line
names a member ([TA13](TA13-rows-and-headers.md)).

**Open:** a control record that has a digit in the patient's column and fills most columns is still quarantined. It has the bytes of an invalid row of a patient who is not linked yet.
Comparing it with the rows below was considered: ids of one file differ in length and shape, so that would drop such rows.

**Test:** `DelimitedReaderTest.ignoresAControlRecordAboveAShortHeader`, `TitleLineTest.anyOtherLineIsATitle`.

**Since 0.4.0:** fixed, and the tests replaced, as [file-completeness](../file-completeness.md) describes.
