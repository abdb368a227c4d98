# ZC11: A local discharge disposition was read as a death

**Who found it:** a model tester, on a cluster.

**How it showed:** The codes 20 and 30 of a hospital's own system, with the text "Home health", gave `died` and `notDischarged`, which cleared `discharge-reconciliation`.

**Cause:** The numbers of UB-04 matched in any system.

**Fix:** A number counts in a standard system, without a system and a text, or if its text confirms it. A delimited file's `disposition` is defined as UB-04.

**Cost:** Importing a stored FHIR stay again contradicts it.

**Test:** `ClinicalMeaningTest#aDispositionNumberNeedsItsSystemOrItsText` and `withdrawal-histories.txt`, seen to fail.
