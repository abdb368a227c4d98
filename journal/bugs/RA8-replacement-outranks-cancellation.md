# RA8: A replacement outranked its cancellation

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Both had one MSH-7.

**Cause:** The fix of R9 gave every `RO` the highest rank.

**Fix:** Only one that follows its own number in a message has it.

**Test:** `RecordHistoriesTest`, "a cancellation follows a replacement of the same time".
