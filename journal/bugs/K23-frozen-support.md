# K23: A standing recommendation gained no supporting evidence

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** A second INR never entered `inr-overdue` after its order had ended.

**Cause.** The fallback updated only contradicting evidence.

**Fix.** It also adds what the supporting clauses list.

**Test.** `EvaluationScenarioTest#standingRecommendationGainsSupportAlthoughItsRuleNoLongerFires`.
