# OB16: An undated order that 0.1.0 stored as on hold does not resume

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Its next `active` version had no effect and opened no item.

**Cause:** 0.1.0 stored a hold exactly like a stop, and a resumption equals a repeat of the first version.

**Fix:** **Open.** The stored data and the input are identical to those of O5, where the repeat must change nothing. An item for
both would flag every stopped undated order in the repeated import that the upgrade asks for. A version with `meta.lastUpdated`
resumes the order.

**Test:** Expected to fail: `TwoUpgradesImportTest.anUndatedRequestAfterAHoldIsFlagged`.
