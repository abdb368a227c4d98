# IB12: A stranger's correction stays if another source still states its value

**Who found it.** A model tester, with a fuzzer of merges and splits.

**How it showed.** After the split, the member lacks the correction that its own source made earlier.

**Cause.** `FieldHistory` keeps any value that a remaining source states, also an outdated one.

**Fix.** Not attempted yet; the bug is open.

**Test.** Expected to fail: `RepeatedSplitTest#strangersCorrectionLeavesAlthoughAnotherSourceStillStatesItsValue`.
