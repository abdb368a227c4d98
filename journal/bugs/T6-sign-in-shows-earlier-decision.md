# A sign-in showed the earlier clinician's unsent decision

**Who found it:** a model tester.

**How it showed:** If the link dropped after B's sign-in, A's patient and reason stayed on screen.

**Cause:** As for T1, the sign-in discarded its reply.

**Fix:** The reply's clinician is applied in the transaction that saves the token.

**Test:** `handover-browser.test.ts`, "a sign-in erases the patients of a clinician who worked offline".
