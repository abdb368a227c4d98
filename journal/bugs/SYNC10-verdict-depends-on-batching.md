# SYNC10: A verdict depended on the batching

**Who found it:** a model tester.

**How it showed:** A finding made an alert critical, the warning version was dismissed, and the finding was retracted. In one request the dismissal was applied, and in three it was superseded. A member's 17th decision was superseded by a later finding.

**Cause:** One evaluation followed all findings, and a decision was judged either before or after it.

**Fix:** `StepwiseFindingApplication` previews each finding that a rule reads, and writes an evaluation before a decision whose verdict it changes. A version that a preview replaced is not repeated, even if a retraction restores its content. `LegacyFindingApplication` replays version 4.

**Not chosen:** Writing an evaluation per finding would announce alerts that the same request retracts, and make an entry's writes quadratic.

**Cost:** One evaluation per relevant finding while the member has a standing version, instead of one per request. Previews stop at 2 million records per member and request; past that, batching can still change a verdict.

**Test:** `FindingDecisionTest.aRetractionDoesNotReviveTheHeldVersion` and `aFindingSupersedesNoneOfManyEarlierDecisions`. `FindingPropertiesTest` compares the verdicts and dispositions of two batchings.
