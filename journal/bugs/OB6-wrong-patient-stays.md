# OB6: A result that 0.2.0 left with the wrong patient could not be removed

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Neither a repeated import nor a withdrawal reached it.

**Cause:** 0.2.0 had stored the correction as `NAMESPACE^ID`, and every later row went there.

**Fix:** If that record starts with a correction of the same test and time, its next row retracts the record of 0.1.0.

**Test:** `TwoUpgradesImportTest`, "a repeat completes a correction that was stored under its namespace".
