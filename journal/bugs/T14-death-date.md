# A date of death showed as the day before

**Who found it:** a model tester.

**How it showed:** January 5 read as January 4, 6 PM.

**Cause:** Midnight UTC was formatted in the browser's zone.

**Fix:** It is shown as a date.

**Test:** `tablet.test.ts`, `screens-browser.test.ts`.
