# A replay loaded a test bundle's resources

**Who found it:** a model tester.

**How it showed:** They joined a chart.

**Cause:** The item's content lacks the bundle's label.

**Fix:** Such an item is not replayed without `--file`.

**Test:** `FhirReferenceTest.aTestLabelAfterTheEntriesCoversItsBundle`.
