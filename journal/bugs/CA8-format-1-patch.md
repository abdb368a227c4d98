# CA8: An edited format 1 bundle read a patch as no medication

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** A fentanyl patch marked `topical` beside diazepam was clear.

**Cause.** Those sets list products, so none had a transdermal ingredient.

**Fix.** Under format 1, the qualifier does not exclude an unclassified drug.

**Test.** `BundleUpgradeTest#patchThatFormatOneDoesNotListIsFlagged`.
