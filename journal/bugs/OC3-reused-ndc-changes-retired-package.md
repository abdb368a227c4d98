# OC3: A retired package took the route or a further ingredient of its reused product code

**Who found it.** A model tester, with synthetic releases, while checking the fix of OA1.

**How it showed.** After an import, a diclofenac tablet read as a gel, and a glipizide fill gained metformin.

**Cause.** A product code kept its earlier meaning only if it had lost an ingredient, whatever the route.

**Fix.** A known package keeps its meaning, and an import changes only the packages that it lists. The cost is that a
correction of a product no longer reaches its retired packages, which the stored tables cannot tell from a reuse; `--replace` applies it.
Other packages of such a code are unknown ([OA1](OA1-retired-ndc.md)).

**Test.** `RxNormImporterTest#retiredPackageGainsNoRouteOrIngredientOfItsReusedProductCode`.
