# A sign-in kept the earlier clinician's patients

**Who found it:** a model tester.

**How it showed:** B saw and decided A's recommendations.

**Cause:** The sign-in discarded its reply, and "Work offline" survived it.

**Fix:** The reply's clinician and recalls are applied in the transaction that saves the token.

**Test:** `handover-browser.test.ts`.
