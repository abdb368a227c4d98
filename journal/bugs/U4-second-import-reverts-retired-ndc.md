# U4: A second import turned a retired package back into the earlier drug

**Who found it.** A model tester, while checking the second fix of OA1.

**How it showed.** One release gave an ibuprofen product code to metformin. When the next retired such a package, it read as ibuprofen.

**Cause.** A package lost its key if it equalled the imported product, although the merged table kept the earlier one.

**Fix.** Redundant keys are removed last, by comparison with the merged product.

**Test.** `RxNormImporterTest#retiredPackageKeepsItsIngredientsAfterItsProductCodeIsReused`.
