# OA1: An import turned a retired NDC into another drug

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** A metformin package read as ibuprofen.

**Cause.** A product whose remaining packages agree replaced all earlier package keys.

**Fix.** A package that differs keeps its key. That first fix missed a product code that is reused whole, and a package that is
corrected to match its product. An imported table now also lists the packages that its product keys stand for. If a product code names
another drug, those packages get their own keys and the product keeps its earlier meaning. The stored tables do not say which
packages they had, so a package of such a code that is newer than the release reads as the earlier drug until the next import.

**Test.** `RxNormImporterTest#retiredPackageKeepsItsOwnIngredients`, `#retiredPackageKeepsItsIngredientsAfterItsProductCodeIsReused`
and `#packageThatIsCorrectedToMatchItsProductChanges`.
Expected to fail: `RxNormImporterTest#unlistedPackageOfAReusedProductCodeIsNotTheEarlierDrug`.
