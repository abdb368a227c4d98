# OB5: A repeated import took a result from its right patient

**Who found it:** a model tester, while checking the fixes.

**How it showed:** 0.1.0 stored a final for one patient, and 0.2.0 its withdrawal and the final for another. Repeating the first
moved it back.

**Cause:** A stored version has no time of sending, so any row was later.

**Fix:** A row that is already stored below such a version is older.

**Test:** `TwoUpgradesImportTest`, "a repeat keeps a result with its right patient".
