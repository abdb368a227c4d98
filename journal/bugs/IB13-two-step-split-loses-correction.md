# IB13: A split in two steps loses a merged member's correction

**Who found it.** A model tester, with a fuzzer of merges and splits.

**How it showed.** C had corrected A. A was merged into B, and its own identifiers and those of C were split back separately.

**Cause.** The first step reverts C's correction, and the second takes it for one that A already has.

**Fix.** Not attempted yet; the bug is open.

**Test.** Expected to fail: `RepeatedSplitTest#splitInTwoStepsKeepsAMergedMembersCorrection`.
