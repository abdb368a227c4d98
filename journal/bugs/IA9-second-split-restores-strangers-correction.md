# IA9: A second split restored the correction that the first had removed

**Who found it.** A model tester, on the first version of the identity fixes.

**How it showed.** A got C's birth date after C and B were split off.

**Cause.** The search for the earlier value stopped at the write of an identifier that had already left.

**Fix.** As IA8, and a split's own write is skipped.

**Test.** The seeded `SplitTest#restoresMembersAfterMergeChains`.
