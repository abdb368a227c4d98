# OB9: A repeated import did not restore an order's start

**Who found it:** a model tester, while checking the fixes.

**How it showed:** The order still started at its change.

**Cause:** The change inherited the start of its own earlier reading.

**Fix:** A change that an earlier release stored counts with its original's start.

**Test:** `TwoUpgradesImportTest`, "a repeat restores the start of a changed order".
