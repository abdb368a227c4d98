# LC12: A Patient's versionId was ignored

**Who found it:** a model tester.

**How it showed:** A history bundle with the newest version first left a living member deceased.

**Cause:** Only `lastUpdated` or arrival ordered a patient's statements.

**Fix:** A statement has a `version`, and a lower one is outdated unless both have times.

**Test:** `VersionOrderTest.aPatientsHigherVersionIdWithoutATimeApplies`.
