# RA7: A moved record stayed with both patients

**Who found it:** a model tester, while checking the fixes.

**How it showed:** An `XO` or a final for another patient became a second record.

**Cause:** The fixes of R10 and V7 moved only equal content.

**Fix:** Such a change, or a result of the same time, flags both patients.

**Test:** `RecordHistoriesTest`, "a change for another patient flags both".
