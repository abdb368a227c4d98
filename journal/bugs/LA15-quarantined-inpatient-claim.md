# A quarantined inpatient claim left the discharge rule clear

**Who found it:** a model tester.

**How it showed:** Eight other rules were flagged.

**Cause:** A claim's item lacked the type `encounter`.

**Fix:** It has that type.

**Test:** `QuarantineItemTest.aFailedClaimMayStateAStay`.
