# E18: A deletion missed what 0.1.0 stored

**Who found it:** a model tester.

**How it showed:** A deleted diagnosis kept its recommendations.

**Cause:** 0.2.0 preferred another coding, which is part of the id.

**Fix:** `earlierReading.recordId` has the id of 0.1.0, and the gateway uses it if that release stored it.

**Test:** `ImportUpgradeTest`, on data that the unchanged releases wrote: the diagnosis with two codings.
