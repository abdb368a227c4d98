# A quarantined rebill in a later file got no item

**Who found it:** a model tester.

**How it showed:** A bill, its reversal and an equal rebill in three files gave two items. After the replay the fill was cancelled, without a flag.

**Cause:** The fix of TA11 counts within a file, so the cluster took the rebill for a resend.

**Fix:** For the rows of a record that only their arrival orders, the cluster keeps the order of the quarantined ones and of the cancellations. If a new file ends them with a quarantined row that is not the latest there, the row gets another item. Putting the file in every id was rejected, because a cumulative file would reopen its resolved items daily. It costs one lookup per 1,000 cancelled or quarantined records.

**Test:** `RepeatedImportTest.aRebillInAnotherFileGetsAnItemAndAResendGetsNone` and `aRebillGetsAnItemAfterItsBillWasReplayedAndReversed`.
