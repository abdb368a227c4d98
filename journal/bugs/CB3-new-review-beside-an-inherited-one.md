# CB3: A new review opened beside one of two that 0.2.0 had raised

**Who found it.** A model tester, while checking the second fix of H3.

**How it showed.** An action had two open reviews at the upgrade. After the newer was resolved, a correction opened another.

**Cause.** Only an action's latest review was looked up.

**Fix.** Without an open review of engine version 3, each earlier one is tried, within the member's last 16 review entries.

**Test.** `BundleUpgradeTest#olderOfTwoInheritedReviewsIsUpdatedAfterTheNewerIsResolved`.
