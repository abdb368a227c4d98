# CB4: An undone merge restored a death that a steward had removed before it

**Who found it.** A model tester, on the fix of IB5.

**How it showed.** The survivor lost every alert.

**Cause.** A merged member's death counted whenever its survivor was dead, also by another person's. The reversal of an overruled
report left no trace, so the death looked like a steward's.

**Fix.** It counts only if the survivor has been dead ever since that merge, and such a reversal records its time.

**Test.** `RepeatedSplitTest#undoneMergeRestoresNoDeathThatWasRemovedBeforeIt`.
