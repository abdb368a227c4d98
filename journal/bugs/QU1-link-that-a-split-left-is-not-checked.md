# QU1, QO1: An automatic link that a split left behind was not checked again

**Who found it:** a model tester read QU1 in the fix of [WU2](WU2-split-leaves-automatic-link-unflagged.md). Another showed QO1 on a cluster; no release had that.

**How it showed:** A patient was linked automatically to one member, who was merged into another. The split that restored the first omitted the patient.

| Id | Then |
|---|---|
| QU1 | If 0.4.0 had not flagged that link, the upgrade did not either. If the link still held at the split, no later doubt opened an item. |
| QO1 | If the link was in doubt before the split, the restored member had neither the alert nor a flag. |

**Cause:** A link counted as confirmed once its patient was no longer with the matched member, whichever of the two had left. Only a new doubt flagged a split's target.

**Fix:** A split confirms only the patients that it moves to another person. The upgrade checks each link with its present member. A split also flags its target for an earlier doubt, if the target has one of the patient's numbers.

**Cost:** The check of a patient who is not with the matched member reads the history of its link. Such a split opens a resolved item again.

**Test:** `EarlierIdentitiesTest.anAutomaticLinkThatASplitLeftWithTheOtherMemberIsFlagged`, and in `AutomaticLinkTest` `aLinkThatASplitLeftWithTheOtherMemberMustKeepMeetingItsConditions` and `aSplitThatLeavesAPatientWhoseLinkIsInDoubtFlagsItsTargetInTheSameEntry`. Each failed without the fix.
