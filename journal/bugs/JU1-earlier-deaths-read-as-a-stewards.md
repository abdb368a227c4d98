# JU1, JU2, JU3: A source's death from before 0.3.0 was taken for a steward's

**Who found it:** a model tester, who ran random histories on 0.2.0 with an upgrade, and on this release alone. Each repeated on a node.

**How it showed:**

| Id | Under 0.2.0 | After the upgrade |
|---|---|---|
| JU1 | A source corrected the date of a death. | A merge brought back the first date, without a flag. The source's reversal was refused, and a split left the other member deceased. The fix of [NU6](NU6-deaths-across-the-upgrade.md) caused this; no release had it. |
| JU2 | A source linked an unknown id to a deceased member, or reversed a death after a split. | The other person of a split was deceased without an item, so every rule was off. |
| JU3, open | A source reversed a death, and then reported another; or it reversed one after its member was merged away. | The member gets a needless item. |

**Cause:** Releases before 0.3.0 stored only a patient's last report. `DeathReplay` took each death that no such report matched for a steward's statement, and each removal for a steward's too.

**Fix:** For versions from before 0.3.0, the replay drops such a statement if a source's date replaced it, if a new member only repeats a related member's death, or if a split moved a described patient who may have reported it. A stored death without another statement is then disputed.

**Why JU3 is open:** `reverse, report` by one source leaves the same rows as a steward's removal that a later edit undid, and nearly the same as a removal that a second source's report undid. A rule that cancels the removal was considered, but not built: it would leave that second report undisputed, with the rules off.

**Cost:** A steward's death from before 0.3.0 gets an item if a split of that time moved a described patient whom the member had then. Of two members that were enrolled with one date of death before 0.3.0 and merged, only the first keeps it in a later split.

**Test:** In `SplitAfterUpgradeTest`, `splitMovesADeathThatItsSourceRedated`, `splitMovesADeathThatASourcesLinkCopied` and the reversed case of `upgradeFlagsADeathThatAnEarlierSplitLeftWithTheOtherPerson` failed without the fix. `upgradeOpensNoItemForADeathThatFollowsAReversedOne` shows JU3.
