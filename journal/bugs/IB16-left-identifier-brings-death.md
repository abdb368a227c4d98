# IB16: An identifier that a split left behind brings a stranger's death

**Who found it.** A model developer, with `SplitControlTest`.

**How it showed.** A was merged into the deceased C, and one of A's two identifiers was split back. C was merged into D, and C's
own identifiers were split away. A's second identifier then brought C's death to A.

**Cause.** A restored member leaves `mergedFrom`, so what it had brought counted as C's own, and C followed it.

**Fix.** Identifiers that last arrived in a merge are not a member's own, unless it has no others.

**Test.** `SplitControlTest`, with four people and merges between the steps of a split: 9 of 4,000 seeds failed, and none of 6,000
now.
