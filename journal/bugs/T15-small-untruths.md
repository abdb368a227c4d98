# The tablet app kept outdated messages, and did not load offline at `/tablet`

**Who found it:** a model tester.

**How it showed:** Errors stayed after a successful sync, a conflict repeated one summary, and a returning clinician missed conflicts. `/tablet` and `/tablet/index.html` needed a connection.

**Cause:** The messages were never cleared. The service worker knew only `/tablet/`, and its default scope excludes `/tablet`.

**Fix:** The messages clear, and a returning clinician sees missed verdicts. The warning about an unused sign-in link stays, but no longer says that the server cannot be reached. The worker's scope is `/tablet`, which the header `Service-Worker-Allowed` permits, and it redirects by itself.

**Test:** `device-faults.test.ts` for the addresses, `handover-browser.test.ts` for the returning clinician and the repeated summary, `screens-browser.test.ts` for both messages.
