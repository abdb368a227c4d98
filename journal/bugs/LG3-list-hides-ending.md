# LG3: An AL1 hid the ending in an IAM of its message

**Who found it:** a model tester.

**How it showed:** A critical alert stayed.

**Cause:** The fix of LF6 counted an AL1 as an active entry.

**Fix:** Only IAM segments count.

**Test:** `RecordHistoriesTest`, "also has in an AL1".
