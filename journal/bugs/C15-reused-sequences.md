# C15: Reused sequence numbers stopped a node

**Who found it.** A model tester, on 0.2.0.

**How it showed.** 160 small actions reused the numbers of 160 actions of 4 MB.

**Cause.** All saved events were loaded before the first comparison.

**Fix.** They are compared one at a time, and a verdict keeps no saved content. If a resend has other unknown fields than the
original, its `detail` names only the original's first 16.

**Test.** `LargeRowTest#resendStreamsTheSavedActionsAndKeepsNoneOfTheirContent`.
