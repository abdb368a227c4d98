# QH2: Confirming a refuted allergy kept the dismissal if the refutation had another code

**Who found it:** a model tester, on a cluster, as a further case of [ZH4](ZH4-confirmation-carries-too-much.md).

**How it showed:** An amoxicillin allergy was refuted as "allergy to penicillin". The nurse dismissed the alert for that, and later recorded the allergy again. The alert stayed dismissed.

**Cause:** A rule cites the negations of a whole class, but `Confirmations` counted only those with equal ingredients.

**Fix:** It also counts a negation that shares an ingredient, or one of the rule's value sets, with the finding. That holds for drugs too.

**Cost:** Confirming one drug opens an alert that was dismissed beside "not taking" another of its class, once.

**Test:** Three cases of `FindingDecisionTest.aFindingAgainstCitedContradictionOpensTheAlert`, seen failing, and `aDecisionSurvivesAConfirmationBesideTheNegationOfAnotherClass`.
