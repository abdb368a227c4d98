# OB10: A later version did not follow an earlier release's deletion

**Who found it:** a model tester, while checking the fixes.

**How it showed:** A resource created again, and a correction with the OBR-22 of its deletion, were quarantined.

**Cause:** The stored deletion has no order, and 0.1.0 gave it the highest revision.

**Fix:** A version that was current, or a correction that was sent, after the deletion arrived follows it. One from before that arrival is
quarantined: the deletion's own time was not stored, and may be on either side of it.

**Test:** `TwoUpgradesImportTest`, the resource that is created again and the correction after a deletion.
