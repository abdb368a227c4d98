# OB16: An undated order that 0.1.0 stored as on hold does not resume

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Its next `active` version had no effect and opened no item.

**Cause:** 0.1.0 stored a hold exactly like a stop, and a resumption equals a repeat of the first version.

**Fix:** The stored data and the input are those of O5, where the repeat must change nothing, so the active version opens an item. The repeat of the hold or stop
tells which it was and closes that item, so a complete repeated import leaves none. After a repeated hold the order resumes. `ImportUpgradeTest`
now expects the item while only the active version has been repeated.

**Test:** `TwoUpgradesImportTest`, the three undated requests.
