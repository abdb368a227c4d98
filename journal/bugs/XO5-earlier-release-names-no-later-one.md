# XO5: 0.4.0 takes this release's catalog for a damaged one

**Who found it:** a model tester.

**How it showed:** 0.4.0, started on upgraded data with the bundled rules, repeated an `InvalidBundleException` and named no release. This release then started with equal answers.

**Cause:** `CatalogReplica` compiles the active rules before it checks the engine version.

**Open.** 0.4.0 cannot change, and the manual names the message. Raising `StoreState.FORMAT_VERSION` was not tried. This release has the same order of checks. There is no test.
