# RA9: A new duplicate adopted an allergy of an earlier release

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Deleting the duplicate deleted the allergy.

**Cause:** Its IAM-7 was unknown, so any matched.

**Fix:** An addition adopts it only if it repeats a stored revision. **Open:** results that an earlier release stored under one
reused number remain one record.

**Test:** `ImportUpgradeTest`, "deleting a duplicate allergy keeps the other".
