# K13: An upgraded cluster kept rules that miss most drugs

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** RxNorm 861769 beside an eGFR of 24 was clear until `rules upgrade`.

**Cause.** Nothing activated the new bundle, and format 1 classified every fact.

**Fix.** A node activates the bundled rules before it serves, if the active ones are a release's. Under an edited format 1 bundle,
an unlisted drug is unclassified. Raising the version of each rule with a changed list was rejected: that is all twelve, so every
decision would reopen and every offline action conflict. Only the two rules whose expressions changed get a new version.

**Test.** `BundleUpgradeTest#drugThatFormatOneDoesNotListIsResolvedOrFlagged`.
