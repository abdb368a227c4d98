# HC9: A split's preview as of one time changed

**Who found it.** A model tester, with recorded histories.

**How it showed.** The target lost its death once the source had reversed it. A regression from the fix of I1.

**Cause.** Only the latest state of each source patient was stored.

**Fix.** From engine 3, a replaced state is kept, unless only its update times changed. That costs a catalog row per change.

**Test.** `SplitTest#previewKeepsItsAnswerAsOfOneTime`.
