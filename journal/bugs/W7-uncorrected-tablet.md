# A trace did not name its uncorrected tablet

**Who found it:** a model tester.

**How it showed:** Its row was past the first 100.

**Cause:** Only the count was shown.

**Fix:** They are named, and their packages come first.

**Test:** `handover-browser.test.ts`.
