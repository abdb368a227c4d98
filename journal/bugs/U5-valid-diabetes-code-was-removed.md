# U5: The check of the code lists removed a valid diabetes code

**Who found it.** A model tester, while checking the second fix of K11.

**How it showed.** 31321000119102, type 1 diabetes without retinopathy, raised no rule.

**Cause.** It was removed as unconfirmed without a search of its own, and three others after too narrow a search.

**Fix.** Public lists have all four, and they are restored. Each code that stays removed was searched for by its bare number.

**Test.** `EvaluationScenarioTest#diabetesWithoutRetinopathyIsDiabetes`.
