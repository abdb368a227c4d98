# A deferral used the highest time ever read

**Who found it:** a model tester.

**How it showed:** One day became five.

**Cause:** It used the package's age.

**Fix:** It starts at the decision's own time.

**Test:** `handover-browser.test.ts`.
