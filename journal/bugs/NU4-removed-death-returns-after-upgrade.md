# NU4: A death that a steward had replaced returned after the upgrade

**Who found it:** the model that fixed [ZO1](ZO1-upgrade-misses-death-after-second-merge.md), with a tester's script that runs random histories on 0.4.0 and on this release, upgrades the first, and compares them.

**How it showed:** A steward had confirmed a report under 0.4.0. After the upgrade a steward corrected that date and then removed the death, and the source's next statement made the member deceased again, so every rule was off. A date that a steward had corrected under 0.4.0 also returned with a later report of it.

**Cause:** A confirmation of 0.4.0 has no time, and took that of its patient's last change, which moved past the removal. The inferred statements of 0.4.0 had removals, but no corrections.

**Fix:** A removal stores the time of such confirmations. A steward's correction of a steward's date counts as that date's removal, and a removal covers the dates of merged members, as both do in this release.

**Cost:** None known.

**Test:** `EarlierIdentitiesTest.aConfirmationThatAStewardHasReplacedStaysRemovedWhenItsPatientChanges`, `aDateThatAStewardCorrectedDoesNotReturnWithAReport` and `aRemovalCoversTheDateThatAStewardGaveAMergedMember`. All failed without the fix.
