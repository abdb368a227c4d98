# A withdrawal had no cause or time

**Who found it:** a model tester.

**How it showed:** The issue's were shown instead.

**Cause:** The fields were unused.

**Fix:** Both are shown.

**Test:** `handover-browser.test.ts`.
