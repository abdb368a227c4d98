# LC6: A cancellation missed the claim of a merged id

**Who found it:** a model tester.

**How it showed:** A claim that was cancelled under the surviving patient id stayed effective.

**Cause:** A claim's key includes the patient id.

**Fix:** A retraction, or a version that is not an original, withdraws the lower revisions under the ids that the source has merged, unless a third patient has used the claim id.

**Test:** `MergedPatientRecordTest`.
