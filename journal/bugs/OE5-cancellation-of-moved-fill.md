# A cancellation missed a fill that its batch had moved

**Who found it:** a model tester.

**How it showed:** One file had an original, an adjustment to another patient and that patient's cancellation. The fill stayed effective.

**Cause:** Only a batch's first patient of each id was remembered, so the cancellation was filed as another issuer's record.

**Fix:** The batch remembers as many patients as a record can have.

**Test:** `RecordFilingTest.aFillIsCancelledInTheBatchThatMovesIt`.
