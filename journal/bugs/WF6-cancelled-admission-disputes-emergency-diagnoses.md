# WF6: A cancelled admission disputes the diagnoses of a visit that goes on

**Who found it:** a model tester of the feeds' fixes, on a node.

**How it showed:** After an A04, an A01 and an A11, the emergency visit was restored, but its heart failure had an item. So does a new A01 without DG1. Release 0.4.0 opened none.

**Cause:** The fix of NF3 disputes the visit's list, whose reducer does not see the visit's log.

**Fix:** None; it is open. Undoing NF3 would leave a wrong patient's diagnoses unflagged, which is worse. No other fix was tried. A later message with the DG1 closes the item.

**Cost:** None.

**Test:** `OpenRecordIssuesTest`, as a known issue.
