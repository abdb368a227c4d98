# A restore gave B the patients of A

**Who found it:** a model tester.

**How it showed:** They appeared without a notice. The Java tablet's `getOutbox` listed the earlier clinician's actions.

**Cause:** A sync adopted whichever clinician its reply named.

**Fix:** In the browser, such a sync uploads, erases and signs out, and says why. The Java tablet deletes its packages and notices, and hides the actions until their clinician downloads packages again. The name in a reply does not suffice for that, since a replaced token's reply names the new clinician too.

**Test:** `handover-browser.test.ts`, `TabletTest.theOutboxOmitsTheActionsOfAnEarlierClinician`, `TabletSequenceTest`.
