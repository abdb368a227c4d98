# IA1: A split in two steps restored a reversed death

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** The target was dead and lost its alert.

**Cause.** It started from the merged member's row, which is not updated after the merge.

**Fix.** That row's death is kept only if a steward recorded it. Any other is derived from the current reports.

**Test.** The seeded `SplitTest#restoresMembersAfterMergeChains`.
