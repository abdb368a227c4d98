# I7: A withdrawal outlived the wrong merge that caused it

**Who found it:** a model tester.

**How it showed:** After the split, no member had the result.

**Cause:** Two ids of one member counted as one patient at arrival.

**Fix:** Another issuer's original under another id is the same record only with equal content. A `reassigned` row that acts
through a merge opens a quarantine item for the other id, which follows the split.

**Test:** `RecordFilingTest.aMergeAloneWithdrawsNoRecordSilently`.
