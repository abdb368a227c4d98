# WH2: A FHIR record that is imported again after the upgrade has two dates

**Who found it:** a model tester of [ZC4](ZC4-result-is-dated-by-its-issue.md), on a cluster.

**How it showed:** 0.4.0 imported a result whose `effectivePeriod` has only an end. After the upgrade, the same file left it effective at both times, each `contradicted`, without a quarantine item. So did a timing, an onset, a claim's `servicedPeriod`, and an Encounter of class `inpatient` that only `length` ends.

**Cause:** `EarlierTexts.mayHaveSameInput` requires equal times, so the new reading is another variant of the revision.

**Fix:** The importer sends the start that 0.4.0 read, as `earlierReading.validFrom`, and the row replaces only a stored variant with that start. Accepting any other time was rejected: it would hide a source's own contradictions. The end of an `inpatient` stay is completed.

**Cost:** One more field in requests. A posted resource, which its time identifies, was not tried.

**Test:** `PartialReadingsTest#replacesOnlyTheTimeThatAnEarlierImporterRead`, seen to fail, and `FhirReaderTest#aRowStatesTheStartThatEarlierReleasesRead`. On a node that 0.4.0 had written, results, conditions, a claim and a stay were seen with both readings before the fix, and with one after it.
