# NU6: Long histories across the upgrade left a death undisputed

**Who found it:** two model testers, who ran random histories on 0.4.0 with an upgrade, and on this release alone.

**How it showed:** Of 20,000 histories of reports, stewards' edits, merges and splits, 14 ended deceased without an item only with the upgrade, so every rule was off. Others lacked the dispute of a split, most often after a steward's later date had made a removed report stand again.

**Cause:** The upgrade's check had one special case for each order of edits and splits. The inference of the stewards' statements dropped every removal that contradicted a stored death, so a later split or report revived that death.

**Fix:** One rule replaces the cases. `DeathReplay` reads the versions of the member, of every member that a merge or split connected with it, and of their patients. It applies each report, edit, merge and split with the code that serves requests.
The upgrade opens an item if the replay does not support the stored death or its absence, or disputes it. The member's next change stores the replayed statements and keeps the stored death.
An open dispute also follows its death through a split.

**Not determined:** An edit that changed nothing in 0.4.0 left no version, so the replay lacks it. If it repeated a death, that death may get a needless item. If it was an `alive` for a living merged member, see YI3 in the README.

**Cost:** The check and that first change read the related members' versions, and those of their patients if one had a death. A death that a release before 0.3.0 did not carry over a merge now opens an item. No new stored field.

**Test:** In `EarlierIdentitiesTest`, these failed without the fix: `aRemovedReportThatAStewardsDateRevivedIsDisputedByASplitAfterTheUpgrade`, `aDeathThatASplitLeftInDoubtIsDisputedAfterItsMemberWasMergedAway`, `aRemovalOutlastsTheDeathThatAMergedMemberKept` and `aDeathThatAStewardRemovedOnlyFromTheMergedMemberIsDisputed`. Its tests of the earlier cases pass unchanged.
