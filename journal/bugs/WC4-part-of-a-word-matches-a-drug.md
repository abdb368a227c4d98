# WC4: An allergy to tape matched tapentadol

**Who found it:** a model tester, in the fix of [ZC10](ZC10-placeholder-code-matches-an-allergy.md).

**How it showed:** Under the code `UNK`, the allergies "Tape" and "Statin" raised a critical `drug-allergy` for "Tapentadol" and "Nystatin cream". So did two records with the text "Unknown".

**Cause:** `SharedCodes` accepted any part of a display.

**Fix:** Under a placeholder, one display must have the other as whole words, and that one must not be a placeholder itself.

**Cost:** "Sulfa" and "Sulfamethoxazole", both under `UNK`, leave the rule unassessed instead of raising it.

**Test:** Three rows of `code-cases.csv`, two of them seen failing.
