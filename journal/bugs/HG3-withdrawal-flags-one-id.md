# HG3: A withdrawal flagged only one of several ids

**Who found it.** A model tester, on the fix of HF1.

**How it showed.** A third id of the member lost its result without a flag.

**Cause.** Each id had its own item, and all had the withdrawal's hash as their id.

**Fix.** An item names every affected id, and has the hash of the row that opened it.

**Test.** `SeparatedRecordTest#lateRowsOfAWithdrawnRecordFlagEachIdThatLosesIt`.
