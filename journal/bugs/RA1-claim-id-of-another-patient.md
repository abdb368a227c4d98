# RA1: A claim was withdrawn for another patient's claim

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A fill vanished because another patient had its id, drug and day.

**Cause:** The fix of K22 took that for a correction.

**Fix:** The supply must be equal too, also in FHIR. An unmarked equal fill or diagnosis stays and flags both patients; only a
service moves.

**Test:** `RecordFilingTest.anEqualFillOfAnotherPatientWithdrawsNothing`.
