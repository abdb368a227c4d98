# IA8: A member revived from a chain kept a stranger's death and birth date

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** After two links were undone in their own order, B had A's values.

**Cause.** Only members still in the merge tree counted as authors.

**Fix.** `FieldHistory` reverts the writes of every identifier that the member does not retain. The death is derived as in IA1.

**Test.** The seeded `SplitTest#restoresMembersAfterMergeChains`.
