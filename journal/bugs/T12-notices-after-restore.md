# Notices after a restore were misleading

**Who found it:** a model tester.

**How it showed:** They spoke of a malformed action for an unknown member.

**Cause:** Placeholders used the general text.

**Fix:** They have their own, and a decision on a lost package is said to be in review.

**Test:** `sequence-faults.test.ts`, "makes the tablet say which decision is in review and which is lost".
