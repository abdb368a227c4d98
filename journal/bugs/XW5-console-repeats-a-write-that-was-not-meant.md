# XW5, XW6: After a lost reply, the console took a new write for a repeat

**Who found it.** A model tester.

**How it showed.** After a visit's reply was lost, the next visit replaced it (XW5). After a revocation's reply was lost, a later revocation of the re-enrolled device got 200 and applied nothing (XW6).

**Cause.** The visit's id changed only after a success, whatever the form held. An `Idempotency-Key` without a final reply lasted as long as the tab.

**Fix.** Only a visit with the same member and start keeps the id. A key ends at a navigation, a reload of the page's data, or any successful write.

**Stored by 0.4.0.** A replaced visit looks like a moved one, so the upgrade cannot flag it.

**Test.** `console-forms-browser.test.ts` ("after a lost reply").
