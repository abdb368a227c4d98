# JR5: "Not taking" a proton pump inhibitor does not change `anticoagulant-nsaid`

**Who found it:** A model tester saw it once on a node, and a model fixer repeated it in process.

**How it showed:** The alert cited the inhibitor's order as contradicting evidence. After "not taking", it kept its version, that evidence and its dismissal. The summary and severity do not depend on the inhibitor.

**Cause:** A negation cancels no order, and the rule does not read the inhibitor's negations.

**Fix:** Version 4 of the rule cites the inhibitor's negations since its order as supporting evidence. The history checker's `SafetyRules` follows.

**Cost:** A rule's version is material, so each standing alert of this rule opens once more after the upgrade.

**Test:** `FindingDecisionTest#notTakingTheGastroprotectionOpensTheBleedingAlert`, and two rows of `rule-cases.csv`.
