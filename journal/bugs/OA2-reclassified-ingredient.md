# OA2: An import switched an ingredient's rules off

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** Metformin became a form of a new RxCUI, and its alert was withdrawn.

**Cause.** Only activations checked the ingredients.

**Fix.** Such an import is refused, and the message says how to adapt the rules.

**Test.** `TerminologyScenarioTest#importThatReclassifiesAnIngredientOfTheRulesIsRefused`.
