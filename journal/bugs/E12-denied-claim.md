# E12: A denied pharmacy claim counted as a fill

**Who found it:** a model tester.

**How it showed:** It closed `statin-gap`.

**Cause:** Only `outcome` was read.

**Fix:** A denied payment or a reject reason retracts the services, and a later paid version restores them. A queued pharmacy
claim is quarantined.

**Test:** `RecordHistoriesTest`, the cases on rejected and denied claims.
