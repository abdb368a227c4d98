# K1: A sole voter silently lost the end of its log

**Who found it.** A model tester.

**How it showed.** After a power loss that zeroed the end, the node was ready without an acknowledged fact.

**Cause.** The commit mark was not synced.

**Fix.** `log/commit-mark` has a checksum, and a sole voter writes it with `O_DSYNC` before anyone sees an entry. That is a second sync per batch on one or two nodes; its effect on throughput was not measured. The reproduction reverts only the former file, `log/committed`, so it shows the detection and not the sync.

**Test.** `ReturningVoterTest.singleVoterNeverDiscardsCommittedEntriesSilently` covers the detection. `DamagedFileTest.soleVoterWritesItsCommitMarkSynchronously`.
