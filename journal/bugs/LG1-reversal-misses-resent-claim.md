# LG1: A reversal missed a claim that was sent again after a merge

**Who found it:** a model tester.

**How it showed:** A payer merged two ids, sent a claim again under the survivor, and reversed it. The first copy stayed effective.

**Cause:** The fix of LF1 took every original for a separate bill.

**Fix:** An original that arrives after the merge, and is not older than the other id's, is the same claim. A second bill under the retired id then has the same input, since a pair does not record its survivor.

**Test:** `MergedPatientRecordTest.aCancellationReachesAMergedIdOnlyThroughAVersionOfItsClaim`.
