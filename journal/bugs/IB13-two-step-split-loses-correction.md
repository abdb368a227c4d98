# IB13: A split in two steps loses a merged member's correction

**Who found it.** A model tester, with a fuzzer of merges and splits.

**How it showed.** C had corrected A. A was merged into B, and its own identifiers and those of C were split back separately. A
second step also put an older correction over a newer one.

**Cause.** The second step applied its corrections to the result of the first, whatever their times.

**Fix.** The target is computed like the side that stays, from all its identifiers. A new target records the member that it
started from, so `Lineage` continues into that member's versions.

**Test.** `RepeatedSplitTest#splitInTwoStepsKeepsAMergedMembersCorrection`, `SplitControlTest`.
