# E10: A deletion outranked a later re-creation

**Who found it:** a model tester.

**How it showed:** Version 3 of an eGFR stayed deleted.

**Cause:** A deletion took the export's or the importer's time, on another scale than `versionId`.

**Fix:** The time of the export orders the two. A deletion without a time follows only what is stored.

**Test:** `RecordHistoriesTest`, the two cases on deletions.
