# IB12: A stranger's correction stays if another source still states its value

**Who found it.** A model tester, with a fuzzer of merges and splits.

**How it showed.** After the split, the member lacked the correction or steward's edit that it had earlier.

**Cause.** `FieldHistory` kept any value that a remaining source states, also an outdated one.

**Fix.** That rule applies only to writes without a recorded author. Each side of a split starts from its last own write, and
replays the later corrections of its identifiers.

**Test.** `RepeatedSplitTest#strangersCorrectionLeavesAlthoughAnotherSourceStillStatesItsValue`. `SplitControlTest` compares split
people with controls who were never merged: 199 of 2,000 seeds failed before IB12 to IB15 were fixed, and none of 12,000 after.
