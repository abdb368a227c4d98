# A new installation of the Java tablet got no notices

**Who found it:** a model tester.

**How it showed:** After its storage was deleted, a correction of an earlier decision was never announced.

**Cause:** The fix of [T8](T8-sign-out-loses-notices.md) covered only the browser.

**Fix:** If the first reply shows actions that the tablet lacks, it syncs again for the notices of 30 days. So does a clinician for whom it has no cursor.

**Test:** `RestoredClientTest.aNewInstallationGetsTheNoticesOfEarlierDecisions`.
