# R17: A delimited file could not state `nonDrug`

**Who found it:** a model tester.

**How it showed:** A food allergy left `drug-allergy` unassessed.

**Cause:** Qualifiers were converted to lower case.

**Fix:** The reader restores the spelling that rules compare.

**Test:** `DelimitedValuesTest.aQualifierKeepsTheSpellingThatRulesRead`.
