# Two clusters' listeners shared a spool

**Who found it:** a model tester.

**How it showed:** With one CA bundle, 15 of 300 results reached the wrong cluster.

**Cause:** The fix of TA1 took any `--ca-file` for the identity of a cluster.

**Fix:** Only a file with exactly one authority, which a cluster generated, counts.

**Test:** `SourceOptionsTest`.
