# A Bundle labelled HTEST was loaded

**Who found it:** a model tester.

**How it showed:** Its result joined a chart.

**Cause:** A bundle's own fields were discarded.

**Fix:** The first pass notes the label, wherever it stands.

**Test:** `FhirReferenceTest.aTestLabelAfterTheEntriesCoversItsBundle`.
