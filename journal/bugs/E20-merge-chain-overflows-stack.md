# E20: A long merge chain overflowed the stack

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After about 5,350 chained merges, the next merge and a split got 500.

**Cause.** The limit counted only direct merges, and three traversals recursed.

**Fix.** The limit counts the whole tree, and one iterative traversal serves all three.

**Test.** `SplitTest#linkLimitCountsAWholeMergeChain`.
