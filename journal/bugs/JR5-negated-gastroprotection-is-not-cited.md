# JR5: "Not taking" a proton pump inhibitor does not change `anticoagulant-nsaid`

**Who found it:** A model tester saw it once on a node, and a model fixer repeated it in process.

**How it showed:** The alert cited the inhibitor's order as contradicting evidence. After "not taking", it kept its version, that evidence and its dismissal. The summary and severity do not depend on the inhibitor.

**Cause:** A negation cancels no order, and the rule does not read the inhibitor's negations.

**Attempt:** Adding `protonPumpInhibitor.negatedMedications().since(protonPumpInhibitor.taking(30))` to `supporting` makes the test and `BundledRulesTest` pass. It was not kept. The logic that decides whether a finding confirms a version (QH1, QH2) has been checked only with negations as contradicting evidence, `SafetyRules` of the checker needs the same change, and no recorded run could follow before the release.

**Test:** `OpenRuleIssuesTest#anAlertCitesTheNegationOfItsGastroprotection`, expected to fail.
