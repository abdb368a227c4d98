# RA10: A change without its original erased another record

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A missed draw deleted the result of a month before.

**Cause:** Without a near match, any record of the number was taken.

**Fix:** A standing order needs a near time, a move a time within a week, and a deletion the same text.

**Test:** `RecordHistoriesTest`, the missed draw and the placeholder code.
