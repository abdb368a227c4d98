# E5: After a split in a merge chain, a visit got a stranger's package

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A was merged into B and B into C. B was split back, and A's visit got B's package, while A's facts stayed with
C.

**Cause.** A revived member kept all the members that were merged into it.

**Fix.** A merged member moves to the side that alone has its own identifiers, which are read from its version history. A first
version treated its decisions as unaffected; an existing test showed that this dropped a review, so they are reviewed.

**Test.** `SplitTest#visitFollowsItsMembersIdentifiersThroughAMergeChain`, and `SimulationTest`.
