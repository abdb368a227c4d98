# OA1: An import turned a retired NDC into another drug

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** A metformin package read as ibuprofen.

**Cause.** A product whose remaining packages agree replaced all earlier package keys.

**Fix.** A package that differs keeps its key. The table does not say which packages a uniform product had, so a product code that
is reused whole still changes, and a package corrected to match its product keeps its old content until `--replace`.

**Test.** `RxNormImporterTest#retiredPackageKeepsItsOwnIngredients`. Expected to fail:
`retiredPackageKeepsItsIngredientsAfterItsProductCodeIsReused`.
