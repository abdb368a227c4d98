# NF5: A correction to OBX-11 `N` left the result

**Who found it:** A model tester left it as a lead, and a model fixer repeated it.

**How it showed:** A potassium of 7 stayed after a corrected report said that it was not sought.

**Cause:** `N` was always skipped.

**Fix:** Under OBR-25 `C` it retracts, like `X`.

**Cost:** None known.

**Test:** `withdrawal-histories.txt`, seen to fail.
