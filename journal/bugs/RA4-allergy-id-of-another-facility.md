# RA4: An update retracted another facility's allergy

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Both had IAM-7 `1`.

**Cause:** The fix of R6 ignored MSH-4.

**Fix:** IAM-7 has the namespace that other numbers have.

**Test:** `RecordFilingTest.anAllergyIdOfAnotherFacilityIsAnotherAllergy`.
