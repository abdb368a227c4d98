# HC3: A redelivery during a wrong merge took the other patient's result

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Two patients had one order number and time. After a merge, a repeated import and a split, one had no result.

**Cause:** During the merge both records matched, and the first was taken.

**Fix:** A match under the row's own patient id is preferred.

**Test:** `DisputedRecordTest.aRedeliveryDuringAMergeKeepsEachPatientsResult`.
