# Two clusters that once had one URL shared a spool

**Who found it:** a model tester.

**How it showed:** Results were saved in the wrong cluster.

**Cause:** The fix of TA1 took a new fingerprint at a known URL for a restore.

**Fix:** Only the fingerprint names the default spool. After a restore the operator moves its files, as with `--dir`; the source's watermark is held meanwhile.

**Test:** `SourceOptionsTest.theDefaultSpoolFollowsTheClusterAndNotItsUrl`.
