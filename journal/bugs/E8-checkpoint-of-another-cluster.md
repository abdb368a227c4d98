# An import resumed from another cluster's checkpoint

**Who found it:** a model tester.

**How it showed:** The first records were skipped, and the watermark sent.

**Cause:** The checkpoint did not name its cluster.

**Fix:** Its key has the token's digest and the release, and it is ignored if a restore lost its system time.

**Test:** `RepeatedImportTest.aCheckpointIsValidOnlyWithItsToken`.
