# HB3: A split from a deceased member restored a removed death

**Who found it.** A model tester, on the second version of the identity fixes.

**How it showed.** The target got the death of a member merged into it.

**Cause.** A steward's `alive` does not update the merged member's row.

**Fix.** That row's death counts only while the member that it was merged into has one.

**Test.** `SplitTest#splitFromADeceasedMemberRestoresNoRemovedDeath`.
