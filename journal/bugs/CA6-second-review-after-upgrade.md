# CA6: A review that was open at the upgrade got a second one

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** Corrections before and after the upgrade gave two items.

**Cause.** Earlier reviews are not in the index of H3.

**Fix.** The member's last 16 review rows are found through its past states. Those of 0.1.0, and of a split under a merged-away
member, are not recorded there.

**Test.** `BundleUpgradeTest#reviewThatWasOpenAtTheUpgradeIsUpdated`.
