# WU1, WU3: The upgrade left two more removed deaths undisputed

**Who found it:** a model tester, by shrinking random histories that ran on 0.4.0 and on this release.

**How it showed:** Each of these histories of 0.4.0 left a member deceased after the upgrade, without an item, so every rule was off.

| Id | History |
|---|---|
| WU1 | A steward removes a reported death. The member is merged into another, whose death a steward then states. A split undoes the merge. |
| WU3 | A deceased member is merged into another, and a steward removes the death. The survivor's own death is reported. A split undoes the merge. |

**Cause:** In 0.4.0 a steward's date made every overruled report of the member stand again, which `EarlierDeathCheck` took for a confirmation (WU1). It saw a removal only if the survivor was still living at the split (WU3).

**Fix:** A report counts as reinstated if its patient has left the member in which it came to stand again. A merged member's death counts as removed if its survivor was living at any time since the merge.

**What failed:** The first fix also disputed a source's report of another date than the removed one. The random histories showed it, and `aReportOfAnotherDateThanTheRemovedOneOpensNoItemAfterASplit` guards it.

**Cost:** A death that a steward did confirm on the merged member gets one item after such a split.

**Test:** `EarlierIdentitiesTest.aRemovedReportThatAnotherDateOfASurvivorRevivedIsDisputedAfterTheSplit` and `aRemovedDeathThatASplitReinstatedIsDisputedAlthoughTheSurvivorHasDiedSince`. Both failed without the fix.
