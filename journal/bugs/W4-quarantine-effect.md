# The console hid an item's effect

**Who found it:** a model tester.

**How it showed:** Items that held the watermark looked like the others.

**Cause:** `patientIds` was unused.

**Fix:** A column shows it.

**Test:** `handover-browser.test.ts`.
