# IB7: A merge gave the survivor a death before its birth

**Who found it.** A model, by reading the fix of I1.

**How it showed.** The survivor lost every alert.

**Cause.** The inherited date was not checked.

**Fix.** Such a death stays with the merged member. The merge is not refused, because 0.2.0 accepts it.

**Test.** `SplitTest#survivorTakesNoDeathThatPrecedesItsBirth`.
