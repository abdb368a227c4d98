# JR8: An allergy to "Vitamin B1" matched "Vitamin B12"

**Who found it:** A model tester saw it once on a node, and a model fixer repeated it in process.

**How it showed:** With both under the code `UNK`, `drug-allergy` was critical.

**Cause:** In the fix of [WC4](WC4-part-of-a-word-matches-a-drug.md), any digit ended a word.

**Fix:** A name cannot start or end between two digits. "Vitamin D" still matches "Vitamin D3".

**Cost:** None known.

**Test:** Three rows of `code-cases.csv`, one of them seen to fail.
