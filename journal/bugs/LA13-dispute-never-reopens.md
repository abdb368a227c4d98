# A resolved dispute never reopened

**Who found it:** a model tester.

**How it showed:** The other person's later results were filed.

**Cause:** The item's id was its content's digest.

**Fix:** The id also depends on the import, unless an equal item is open.

**Test:** `FhirReferenceTest.aLaterExportReopensAResolvedDispute`.
