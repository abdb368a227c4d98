# Reading a notice lost another clinician's notices

**Who found it:** a model tester.

**How it showed:** The returning clinician got none on the Java tablet.

**Cause:** The fix of TA4 did not copy the cursors when a notice was marked as read.

**Fix:** It copies them.

**Test:** `NoticeInboxTest`; the whole handover is in `RestoredClientTest.aReturningClinicianGetsTheirActionsAndTheNoticesThatTheyMissed`.
