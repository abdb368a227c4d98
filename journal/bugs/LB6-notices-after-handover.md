# A returning clinician missed notices (also LB7)

**Who found it:** a model tester.

**How it showed:** A later correction was not announced, and a sign-out erased another device id's decisions.

**Cause:** The tablet dropped the notices of hidden actions, and kept a signed-out state only for its own outbox.

**Fix:** The cluster already filters notices by clinician, so the tablet does not. Earlier devices also keep the state.

**Test:** `handover-browser.test.ts`, for the notices only.
