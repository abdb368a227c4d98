# A restore gave B the patients of A

**Who found it:** a model tester.

**How it showed:** They appeared without a notice.

**Cause:** A sync adopted whichever clinician its reply named.

**Fix:** Such a sync uploads, erases and signs out, and says why. The Java tablet has no sign-in, and is unchanged.

**Test:** `handover-browser.test.ts`, with a reassignment instead of a restore.

**Expected-to-fail test of the open part:** `TabletTest.theOutboxOmitsTheActionsOfAnEarlierClinician`. The Java tablet's `getOutbox` lists the earlier clinician's actions.
