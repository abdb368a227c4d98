# HB4: A split in two steps restored an overruled death

**Who found it.** A model tester, on the second version of the identity fixes.

**How it showed.** The member lost its critical alert.

**Cause.** Statements counted as made during the merge from the identifier's first merge, also one into the target.

**Fix.** They count from when the identifier left the target.

**Test.** `SplitTest#splitInTwoStepsRepeatsNothingThatAStewardOverruled`.
