# RB5: A retracted claim was disputed

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A claim was retracted for one patient and sent for another, who was then `cannotAssess`.

**Cause:** RA1's fix compared only active rows.

**Fix:** A retraction for either patient prevents the dispute, or closes it.

**Test:** `DisputedRecordTest.aClaimThatWasRetractedForItsFirstPatientIsNotDisputed`.
