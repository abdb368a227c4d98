# OB10: A later version did not follow an earlier release's deletion

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A resource created again, and a correction with the OBR-22 of its deletion, were quarantined.

**Cause:** The stored deletion has no order, and 0.1.0 gave it the highest revision.

**Fix:** A version that was current after the deletion arrived follows it. Another that may follow a deletion of 0.1.0 is
quarantined. The correction stays quarantined, because the
deletion's MSH-7 was not stored.

**Test:** `TwoUpgradesImportTest`, "a resource is created again after a deletion without a time".
