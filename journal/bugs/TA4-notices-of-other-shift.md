# A clinician missed the notices that arose during another's shift

**Who found it:** a model tester.

**How it showed:** "Recheck your decision" never appeared.

**Cause:** Both tablets had one notice cursor for all clinicians.

**Fix:** They keep one per clinician.

**Test:** `handover-browser.test.ts`, `RestoredClientTest.aReturningClinicianGetsTheirActionsAndTheNoticesThatTheyMissed`.
