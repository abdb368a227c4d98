# XO5: 0.4.0 takes this release's catalog for a damaged one

**Who found it:** a model tester.

**How it showed:** 0.4.0, started on upgraded data with the bundled rules, repeated an `InvalidBundleException` and named no release. This release then started with equal answers.

**Cause:** `CatalogReplica` compiles the active rules before it checks the engine version.

**Fix:** Stores have format version 3, which 0.4.0 refuses when it opens them. This release checks the engine version before it compiles a rule; it too had taken such a catalog for a damaged one.

**Cost:** 0.4.0 refuses a store as soon as this release has written to it, also if the cluster never served. The way back is the backup, as the manual says.

**Test:** `ReplicaTest.catalogOfALaterEngineVersionHaltsTheNodeWhenItIsOpened` and `StoreTest.writesAFormatVersionThatTheLastReleaseRefuses`. Both failed without the fix.
