# OA1, OA10: A drug table changed meanings without notice

**Who found it.** A model tester of 0.4.0.

**How it showed.** A release with a new RxCUI for metformin withdrew its alerts. After `--replace` had dropped stored codes, the unclassified report was empty and complete.

**Cause.** An import checked only the ingredients' own keys, and never marked the reports.

**Fix.** An import is refused if it retires an ingredient of the rules and gives its products another. A replacement that drops codes marks every source's report as incomplete. An activation that adds keywords still does not.

**Test.** `TerminologyScenarioTest#importThatReplacesAnIngredientOfTheRulesIsRefused` and `#reportIsIncompleteOnlyAfterATableHasDroppedCodes`.
