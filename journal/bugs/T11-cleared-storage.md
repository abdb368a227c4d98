# Cleared storage went unnoticed

**Who found it:** a model tester.

**How it showed:** The tab still promised to send its decision.

**Cause:** The closed database was never reopened.

**Fix:** It is, and the loss is reported.

**Test:** `handover-browser.test.ts`.
