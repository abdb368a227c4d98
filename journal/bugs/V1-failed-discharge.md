# A failed discharge with an allergy did not flag the stay

**Who found it:** a model tester.

**How it showed:** `discharge-reconciliation` stayed clear.

**Cause:** `encounter` was only the default of a message without clinical segments.

**Fix:** Every message without an order may state it.

**Test:** `QuarantineItemTest.aFailedDischargeWithAnAllergyMayStateBoth`.
