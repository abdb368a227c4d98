# IB10: A member lost its own correction behind another person's later one

**Who found it.** A model tester, with a fuzzer of merges and splits.

**How it showed.** A and C were both corrected while merged into B, split off together, and then split apart. A had its enrolled
birth date.

**Cause.** A's correction had no version of A, so reverting C's passed over it.

**Fix.** After a revert, the latest correction of the remaining identifiers applies.

**Test.** `RepeatedSplitTest#ownCorrectionOutlivesAnotherPersonsLaterOne`.
