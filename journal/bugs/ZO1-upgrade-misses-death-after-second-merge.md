# ZO1: The upgrade missed a merged member's death after a further merge

**Who found it:** a model tester, in the fix of [YI3](YI3-upgrade-misses-death-of-merged-member.md).

**How it showed:** Under 0.4.0 a steward stated a merged member's death, and its survivor was then merged into a newer member. After the upgrade that one was living, without an item. A corrected date that reached only the merged member had none either.

**Cause:** The check required the last survivor to have been living, and so to exist, before the statement.

**Fix:** The statement counts unless the death of a member on its path of merges has changed since. That one rule also covers another date.

**Cost:** None known.

**Test:** `EarlierIdentitiesTest.aDeathThatReachedOnlyTheMergedMemberOpensAnItemAfterAMergeIntoANewerOne` and `aCorrectionThatReachedOnlyTheMergedMemberOpensAnItem`. Both failed without the fix.
