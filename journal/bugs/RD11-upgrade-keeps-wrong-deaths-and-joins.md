# RD11: The upgrade kept the wrong deaths and joins of earlier releases, unflagged

**Who found it:** a model reviewer, from the changelog.

**How it showed:** A member that a split had left with the other person's death stayed without alerts. So did the data of RD7, MD1, REV1, REV2, MATCH6, MATCH10, MATCH11, MATCH18 and CA110.

**Cause:** No upgrade checked deaths or joins.

**Fix:** `EarlierIdentities` reads each member and each source's merge once, while serving. It disputes a death that the inferred statements do not support, or that is impossible
or an epoch. It flags a link or merge that needed no confirmation then, but would now. It changes no death, because the inference could be wrong.

**Not revealed by the data:** See the README. A steward who sent `confirm` for a wholly different name, where 0.4.0 did not need it, gets one item.

**Test:** `EarlierIdentitiesTest`, `SplitAfterUpgradeTest.upgradeFlagsADeathThatAnEarlierSplitLeftWithTheOtherPerson`.
