# A resolved repeat of a line reopened whenever its file grew

**Who found it:** a model tester.

**How it showed:** The new item held the watermark.

**Cause:** The fix of TA11 put the line number in the item's id.

**Fix:** The id has the repeat's ordinal.

**Test:** `QuarantineItemTest.aRepeatedRowKeepsItsItemWhenItsFileGrows`.
