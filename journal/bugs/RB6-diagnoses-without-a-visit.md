# RB6: A visit without an id disputed earlier diagnoses

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Each such message opened an item for the diagnoses of all earlier ones.

**Cause:** K27's fix took them for lists of one visit.

**Fix:** Diagnoses are compared only within an identified visit.

**Test:** `RecordHistoriesTest`, "diagnoses without a visit are not one list".
