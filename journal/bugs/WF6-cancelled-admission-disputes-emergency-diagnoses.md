# WF6: A cancelled admission disputes the diagnoses of a visit that goes on

**Who found it:** a model tester of the feeds' fixes, on a node.

**How it showed:** After an A04, an A01 and an A11, the emergency visit was restored, but its heart failure had an item. So does a new A01 without DG1. Release 0.4.0 opened none.

**Cause:** The fix of NF3 disputes the visit's list, whose reducer does not see the visit's log.

**Fix:** `ContinuedVisits` notes the visits that have an undisputed reading of the same member which outlasts each cancellation. Their lists are reduced without the cancellation's row, also when the emergency visit or the new admission arrives later.

**Cost:** A list with such a row is reduced after the batch's other logs, with one more read of the directory.

**Test:** `hl7-histories.txt`. Its cases were seen to fail on a node before the fix.
