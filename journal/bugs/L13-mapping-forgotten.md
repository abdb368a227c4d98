# An interrupted import forgot its mapping

**Who found it:** a model tester.

**How it showed:** A second date format gave one result two dates.

**Cause:** The mapping was recorded after the last batch.

**Fix:** It is recorded before a file's first fact.

**Test:** As for L10.
