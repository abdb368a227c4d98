# RA11: An ingredient flagged a coded drug

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Plain atorvastatin was a mixture with an unknown part.

**Cause:** The fix of R11 took every ingredient for another drug.

**Fix:** A coded product includes its only ingredient and those in its name. A Substance is read.

**Test:** `RecordHistoriesTest`, "a coded product includes its only ingredient".
