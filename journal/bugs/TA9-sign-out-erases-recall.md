# A sign-out erased unread recalls

**Who found it:** a model tester.

**How it showed:** "Package recalled" did not return.

**Cause:** The cluster repeats a recall only for a held package.

**Fix:** A sign-out keeps unread recalls, and so those members' names, until another clinician signs in.

**Test:** `handover-browser.test.ts`, "an unread recall returns after a sign-out".
