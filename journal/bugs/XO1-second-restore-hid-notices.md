# XO1: A second restore hid the notices between the two times

**Who found it:** a model tester. 0.4.0 has it.

**How it showed:** An archive was restored to before a correction, and a tablet synced. After a second restore, to after the correction, the tablet never got its notice.

**Cause:** `noticesAfter` was a time of the first restored cluster, which says nothing about the second one's history.

**Fix:** A lost `noticesAfter` counts as none, so the sync has every unread notice. A long poll with a lost time returns at once.

**Cost:** The first sync after any restore repeats the unread notices. A client that marks none as read gets all of its device's again.

**Test:** `RestoredStateTest.aCursorOfALostHistoryGetsTheNoticesFromBeforeTheBackup`, `NewsDetectorTest.aRestoreIsSignalledToAWatchOfTheLostHistory`.
