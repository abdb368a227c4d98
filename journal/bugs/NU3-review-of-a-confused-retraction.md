# NU3: The review of a confused retraction asked for the wrong decision

**Who found it:** a model tester, as a lead.

**How it showed:** Both reviews that the upgrade opens asked to "confirm the patient", and named neither the retraction nor the other finding, so a reviewer could file both.

**Cause:** They had the summary of any finding in review.

**Fix:** The review's copy of the finding lists those actions in `disputed_record_ids`. Its summary names them, and asks to discard the retracted one.

**Cost:** None known.

**Test:** `FindingsAfterUpgradeTest.theReviewOfAConfusedFindingNamesTheOtherOneAndTheRetraction`, which failed without the fix.
