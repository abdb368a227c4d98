# YI3: The upgrade missed a steward's edit of a merged member's death

**Who found it:** a model tester, who ran 400 seeded histories on 0.4.0 and on a pre-release build of 0.5.0, and upgraded the first cluster.

**How it showed:** Under 0.4.0 a steward stated the death of a merged member, which did not reach its survivor (MD1). After the upgrade the survivor was living, without an item.

**Cause:** `EarlierIdentities` checked only a survivor that had a death or a patient's report of one.

**Fix:** An item asks a steward if the merged member got its death after the merge, and the survivor has been living ever since.

**Open:** `alive` for a merged member that had no death of its own changed no member, so the check of the members' versions cannot see it. That survivor stays deceased, without an item.

**Test:** `EarlierIdentitiesTest.aDeathThatReachedOnlyTheMergedMemberOpensAnItemUnlessItWasRemoved`.

`UndetectedEarlierDataTest` shows, as a known issue, what the upgrade can neither correct nor flag.
