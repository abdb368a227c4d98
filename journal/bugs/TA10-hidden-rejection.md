# A rejection after a restore stayed hidden

**Who found it:** a model tester.

**How it showed:** A clinician who had signed out since the decision got no notice.

**Cause:** A hidden action did not name its clinician.

**Fix:** It does, and is shown to them when it is resent.

**Test:** `sequence-faults.test.ts`, "makes the tablet say which decision is in review and which is lost", and `tablet.test.ts`, "a rewind marks a hidden action as unread by the clinician who recorded it".
