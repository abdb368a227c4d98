# The tablet app did not say that its storage was full

**Who found it:** a model developer, with a browser test.

**How it showed:** Confirming a decision failed without naming the cause.

**Cause:** The app showed only the message of the browser's `QuotaExceededError`.

**Fix:** It says that nothing was saved, and why.

**Test:** `device-faults.test.ts`.
