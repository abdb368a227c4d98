# HG5: A split misses a resolution that another node has just acknowledged (open)

**Who found it.** A model tester, on the fix of HF2.

**How it showed.** In 7 of 160 splits that followed a dispute's resolution at once, the revision was effective for both members without a flag. After 100 ms, none of 100 was.

**Cause.** The split reads the item as open from its local snapshot, and does not claim its resolution.

**Fix.** None has been attempted. A shared claim of `ClaimKeys.hashResolution` for each open item, or a barrier before the plan, should fix it.

**Test.** `SeparatedRecordTest#splitReopensADisputeThatIsResolvedAfterItsSnapshot`, which is expected to fail.

**Since 0.4.0.** Fixed: see [splits-restore-records.md](../splits-restore-records.md).
