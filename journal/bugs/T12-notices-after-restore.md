# Notices after a restore were misleading (also parts of T15)

**Who found it:** a model tester.

**How it showed:** They spoke of a malformed action for an unknown member.

**Cause:** Placeholders used the general text.

**Fix:** They have their own. The sign-out error clears after a sync, and `index.html` loads offline. A returning clinician is told of missed conflicts, and an unchanged summary is not repeated. `/tablet` without its slash is outside the service worker's scope, and still needs a connection.

**Test:** `handover-browser.test.ts`, for the returning clinician only.
