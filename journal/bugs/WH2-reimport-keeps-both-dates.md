# WH2: A FHIR record that is imported again after the upgrade has two dates

**Who found it:** a model tester of [ZC4](ZC4-result-is-dated-by-its-issue.md), on a cluster.

**How it showed:** 0.4.0 imported a result whose `effectivePeriod` has only an end. After the upgrade, the same file left it effective at both times, each `contradicted`, without a quarantine item. So did a timing, an onset, a claim's `servicedPeriod`, and an Encounter of class `inpatient` that only `length` ends.

**Cause:** `EarlierTexts.mayHaveSameInput` requires equal times, so the new reading is another variant of the revision.

**Fix:** None yet. Accepting any other time was rejected unrun: it would also hide a source's own contradictions in every upgraded cluster. Untried: the importer sends the time that 0.4.0 read in `EarlierReading`.

**Cost:** None.

**Test:** `TextsAfterUpgradeTest#replacesTheTimeOfAResultThatWasDatedByItsIssue`, a known issue.
