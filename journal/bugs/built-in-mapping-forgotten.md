# A mapping could follow the built-in one without a new version

**Who found it:** a model tester, as a lead from the code.

**How it showed:** A file was imported again with another meaning under the same revisions.

**Cause:** Only custom mappings and date formats were remembered.

**Fix:** The built-in mapping is remembered too, at one small file per imported file. Adding a date format to it is still allowed.

**Test:** `RepeatedImportTest.aMappingAfterTheBuiltInOneNeedsAVersion`.
