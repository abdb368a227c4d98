# A review showed only the decided severity

**Who found it:** a model tester.

**How it showed:** It read Warning while a critical version stood.

**Cause:** The review has only the cited version.

**Fix:** The console reads the standing advice, at two reads a row. Adding the successor to the API would change past answers, and it too may be outdated.

**Test:** `handover-browser.test.ts`.
