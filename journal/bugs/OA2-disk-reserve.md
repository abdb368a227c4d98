# OA2, OA7: Copies and the log ignored the disks' reserve

**Who found it.** Two model testers.

**How it showed.** A backfill filled the voters' `logDir` without a warning, and the cluster stayed down. A repair's copies did the same to a shared disk, and the planners never gave up a node with a full or failed disk.

**Cause.** Only the stores' file system was measured, and only to refuse bulk requests.

**Fix.** `DiskReserve` covers both disks. Before each chunk, a copy or a backup on one of them checks that its remainder fits above the reserve.
A node without space, or whose catalog keeps failing, reports that. Its incoming moves are cancelled, and it gets no replica or vote.
As its log disk fills, a voter stops keeping entries for absent replicas, then for a backup and the archive. A log that cannot be truncated stops the cluster at 128 MiB, while the voters can still start.

The cost: a `logDir` with under 512 MiB free refuses bulk requests, and a damaged store is not copied again until there is space for it.

**Test.** `DiskReserveTest`; `NodeFaultReadinessTest.nearlyFullDiskRefusesCopiesAndIsNamedInTheStatus`; `ReportDecisionsTest.fillingLogDiskEndsTheRetentionForReplicasAndThenForABackup`;
`PlannerTest.repairAvoidsANodeWhoseDiskFillsDuringItsCopies` and `deadVoterIsNotReplacedByANodeWithAFullDisk`.
