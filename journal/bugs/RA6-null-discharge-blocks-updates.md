# RA6: A null discharge time blocked later updates

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A visit stayed an emergency after its A06.

**Cause:** The fix of R9 ranked it with discharges.

**Fix:** Its time orders it against messages about the open visit.

**Test:** `RecordHistoriesTest`, "a visit changes after a null discharge time".
