# OB12: The first list after the upgrade duplicated its items

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A stored diagnosis or allergy with an identifier appeared twice, and its deletion left one.

**Cause:** RA9's fix took every new report with an identifier for an addition.

**Fix:** Only action `A` adds. If a later change finds the added item while the stored one is still unidentified, that one is
disputed.

**Test:** `TwoUpgradesImportTest`, "a listed diagnosis with an identifier is deleted" and "a deletion after a second addition
disputes the first".
