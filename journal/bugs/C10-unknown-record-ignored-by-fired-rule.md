# C10: A rule that fired ignored unknown exclusions and risk factors

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A locally coded prednisone or statin allergy raised no `cannotAssess`.

**Cause.** `isEmpty()` dropped candidates.

**Fix.** A condition that ignored a candidate is evaluated again with a three-valued `isEmpty()`. If it is then unknown, the rule
still fires and lists those records. More members with local codes are flagged.

**Test.** `BundledRulesTest`, the cases under "A rule that fires is flagged".
