# C4: A new rule version left an unknown rule's recommendation standing

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After the threshold rose to 5.8, a recommendation on 5.6 kept the old rule version while the lab was behind.

**Cause.** The fallback that keeps a standing finding ignored its rule version.

**Fix.** The new version is evaluated on the cited facts. It reissues if it fires, and otherwise withdraws, with the rule under
`cannotAssess`.

**Test.** `EvaluationScenarioTest#newRuleVersionDecidesARecommendationWhoseRuleIsUnknown`.
