# C9: A preview omitted the effects of a reclassified code

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A code was added to `unrelated`. The preview was empty, and the activation issued `statin-gap`.

**Cause.** The preview skipped rules with unchanged versions, although any set classifies codes for all rules.

**Fix.** It evaluates every rule, and omits what a pending evaluation would do anyway. Every preview now costs a full evaluation
per member.

**Test.** `EvaluationScenarioTest#previewListsReclassificationsButNotPendingChanges`.
