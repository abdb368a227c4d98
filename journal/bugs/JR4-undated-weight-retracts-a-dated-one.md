# JR4: After the upgrade, an undated weight retracts an equal dated one

**Who found it:** A model tester saw it once on a node, and a model fixer repeated it in process.

**How it showed:** A weight had an OBX-14, and a message of that time repeated it without one. Importing again after the upgrade retracted the dated weight. If the undated one repeats an earlier weight of the visit, only that earlier time stays.

**Cause:** 0.4.0 gave both rows one id. The fix of [WF1](WF1-reimport-doubles-results.md) takes that record for the undated row's earlier copy.

**Why it is open:** Nothing stored says whether the record's time came from OBX-14. No code was tried. Sparing a record that the same batch sends would make the result depend on the batches, and not retracting would bring back WF1 for every undated weight. The value itself stays effective.

**Test:** `PartialReadingsTest#keepsADatedMeasurementThatEqualsAnUndatedOneOfItsTime`, expected to fail.
