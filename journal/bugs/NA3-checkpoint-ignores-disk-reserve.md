# NA3: An archive's checkpoint ignored the disk reserve

**Who found it.** A model tester, by reading. No release had the local copies.

**How it showed.** In the archive's simulation, a checkpoint copied its files although the disk's guard refused every byte. Four table files at a time can take the space that is reserved for syncs. It was not tried on a full disk.

**Cause.** `CheckpointUploader` began to check each file on the writer's disk, and did not use [the guard of other copies](OA2-disk-reserve.md).

**Fix.** It asks the guard before each part. A node that reports a lack of storage writes the archive only if no other can.

**Cost.** While every possible writer is at its reserve, no checkpoint completes, and the status says why. The log is still archived.

**Test.** `ArchiveSimulationTest#aCheckpointWaitsForSpaceAboveTheDiskReserve` and `#aNodeWithoutDiskSpaceWritesOnlyIfNoOtherCan`, which were seen to fail.
