# Two clusters' listeners shared a spool

**Who found it:** a model tester.

**How it showed:** With one CA bundle, 15 of 300 results reached the wrong cluster.

**Cause:** The fix of TA1 took any `--ca-file` for the identity of a cluster.

**Fix:** The cluster's fingerprint identifies it, as in [TA1](TA1-spool-never-drained.md).

**Test:** `SourceOptionsTest`.
