# RD11: The upgrade kept the wrong deaths and joins of earlier releases, unflagged

**Who found it:** a model reviewer, from the changelog.

**How it showed:** A member that a split had left with the other person's death stayed without alerts. So did the data of RD7, MD1, REV1, REV2, MATCH6, MATCH10, MATCH11, MATCH18 and CA110.

**Cause:** No upgrade checked deaths or joins.

**Fix:** `EarlierIdentities` reads each member and each source's merge once, while serving. It disputes a death that the inferred statements do not support, or that is impossible
or an epoch. It flags a link or merge that needed no confirmation then, but would now. It changes no death, because the inference could be wrong. After a split of a release before 0.3.0, it flags
a birth date that only the other side's patients state, and the visits of a merged member whose identifiers left.

**Not revealed by the data:** See the README. A steward who sent `confirm` for a wholly different name, where 0.4.0 did not need it, gets one item.

**Test:** `EarlierIdentitiesTest`, `SplitAfterUpgradeTest.upgradeFlags*`. The data that the scripts of RD7, RD8, REV1 and MATCH1 to 4, 6, 10, 11, 16 and 18 left on 0.4.0 is flagged after a real upgrade.
Of 150 random pairs with deaths, merges and splits, it flagged 4, each with REV1, MD1 or RD7 in its history.
