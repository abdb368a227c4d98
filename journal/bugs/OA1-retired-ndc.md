# OA1: An import turned a retired NDC into another drug

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** A metformin package read as ibuprofen.

**Cause.** A product whose remaining packages agree replaced all earlier package keys.

**Fix.** A package that differs keeps its key. That first fix missed a product code that is reused whole, and the second left its newer packages
reading as the earlier drug. Every table now lists the packages that its product keys stand for. A product code that has changed loses its key, each known package gets its own,
and any other is unknown. A table from before 0.3.0 takes the list of the bundled one, which grew from 1.0 to 1.5 MB; its other bytes are unchanged.
A retired package of such a code that only an import under 0.2.0 had listed is unknown too.

**Test.** `RxNormImporterTest#retiredPackageKeepsItsOwnIngredients`, `#retiredPackageKeepsItsIngredientsAfterItsProductCodeIsReused`,
`#packageThatIsCorrectedToMatchItsProductChanges`, `#unlistedPackageOfAReusedProductCodeIsNotTheEarlierDrug` and `#bundledPackageKeepsItsIngredientsInATableOfAnEarlierRelease`.
