# RA3: A preliminary result stayed beside its final

**Who found it:** a model tester, while checking the fixes.

**How it showed:** It was the later of the two, and hid the alert.

**Cause:** The fix of R10 required equal times under a placer number.

**Fix:** A preliminary result matches within 14 hours. Two finals of one filler number within a week are flagged.

**Test:** `RecordHistoriesTest`, the placer number and the final with another date.
