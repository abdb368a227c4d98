# RA5: An old completed order became active

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A migration had set its `lastUpdated`.

**Cause:** The fix of R13 took that for the last fill.

**Fix:** The supply and repeats bound it. Without them the order still ends 30 days after its last update.

**Test:** `RecordHistoriesTest`, "a late update does not extend a completed request".

**Since 0.4.0:** fixed, and the tests replaced, as [fhir-meaning](../fhir-meaning.md) describes.
