# OA5, OA6: A suspended member was evaluated in merges, splits and previews

**Who found it.** A model tester.

**How it showed.** A merge or split of a suspended member halted its partition, also after corrected rules. The preview of those rules failed with 500.

**Cause.** Two evaluations ignored the suspension: the one that reviews corrections before facts leave a chart, and the dry run.

**Fix.** From engine version 5 the first opens an `incompleteScan` review instead. Its failure for a member that is not yet suspended now names that member, which suspends it.
A preview lists no change for a suspended member that it still fails for. That replaces only errors, so it needs no engine version.

A partition that such an entry of 0.4.0 has halted still needs a build without the defect.

**Test.** `SuspensionTest.suspendedMemberIsPreviewedAndMergedWithoutHaltingItsPartition`.
