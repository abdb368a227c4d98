# HG2: A late row withdrew another id's record without a flag

**Who found it.** A model tester, on the fix of HF1.

**How it showed.** B had a result that was `reassigned` for A. After their merge, A's original arrived, and the split left B without the result or a flag.

**Cause.** Each new revision applies the withdrawals to all ids again, but only its own patient was checked.

**Fix.** Every id with the highest revision is checked. One withdrawal can therefore open several items.

**Test.** `SeparatedRecordTest#lateRowsOfAWithdrawnRecordFlagEachIdThatLosesIt`.
