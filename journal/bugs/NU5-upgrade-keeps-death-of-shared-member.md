# NU5: The upgrade kept a steward's death that may have meant the other person of a split

**Who found it:** the model that fixed [ZO1](ZO1-upgrade-misses-death-after-second-merge.md), with a tester's script that runs random histories on 0.4.0 and on this release, upgrades the first, and compares them. That tester found it too, as ZO5.

**How it showed:** Under 0.4.0 a steward stated the death of a member that had two people's records, and a split then took away the one who was reported dead. The other stayed deceased without an item. This release's split disputes that death.

**Cause:** The upgrade checked each member's statements, but not its splits.

**Fix:** It applies the same condition to each earlier split whose member is not merged away and has had that death since.

**Cost:** None known.

**Test:** `EarlierIdentitiesTest.aStewardsDeathIsDisputedIfItMayHaveMeantTheDeceasedTargetOfASplit`, which failed without the fix.

**The split's other side (ZO4, which a model tester also found).** 0.4.0 also gave the target a death that a steward had removed from the shared member, without an item. The upgrade now disputes a death of which every statement is such a one, or the copy of [NU1](NU1-upgrade-keeps-a-copied-death.md).
`aRemovedDeathThatASplitReinstatedIsDisputed` failed without that.
