# WC3: A "not taking" that had ended still ended the drug

**Who found it:** a model tester, in the fix of [TAB7](TAB7-own-stop-only-contradicts.md).

**How it showed:** A clinician recorded "taking" for the last 30 days, and "not taking" from ten days ago to five days ago. `drug-allergy` was clear.

**Cause:** `AuthorStops` ignored the stop's `validTo`.

**Fix:** From that time on, the stop only contradicts the statement.

**Cost:** None known.

**Test:** `code-cases.csv`, seen failing.
