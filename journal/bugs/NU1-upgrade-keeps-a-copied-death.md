# NU1: The upgrade kept a death that a split had copied

**Who found it:** a model tester, as a lead.

**How it showed:** 0.4.0 gave a merged member's death, stated by a steward, to the target of a split of only some of its identifiers. The upgrade opened no item, so the target's rules stayed off.

**Cause:** The check took the copy for a steward's statement about the target.

**Fix:** A death is disputed if only such copies state it: no report, no confirmation, and no member that moved with it.

**Cost:** None known.

**Test:** `EarlierIdentitiesTest.aMergedMembersDeathThatASplitCopiedIsDisputedIfNothingElseStatesIt`, which failed without the fix.
