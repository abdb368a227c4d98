# E13: A variant that no rule reads did not contradict

**Who found it.** A model tester, on 0.2.0.

**How it showed.** One revision was sent as eGFR and as urea nitrogen. The alert showed no contradiction.

**Cause.** Evidence came only from the index of relevant facts.

**Fix.** The evaluation adds such variants from the timeline, and their arrival makes the member pending.

**Test.** `EvaluationScenarioTest#variantThatNoRuleReadsContradicts`.
