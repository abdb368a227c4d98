# OPS7, OA4, REST6: A restore failed on files of the old cluster

**Who found it.** A model tester.

**How it showed.** With `logDir`, the restored node opened the old cluster's log and exited. A write-protected backup could not be restored. `--keep-tokens` refused a cluster of 0.1.0 whose secret had changed.

**Cause.** The restore kept absolute paths and the files' modes, and read `definition.json` without `history-id`.

**Fix.** A restored node whose `logDir` has a directory with its id uses `NODE_ID-CLUSTER_ID`, and an absolute `voterRecordFile` gets the new cluster's id as a suffix. Copies are new files. The check reads the definition as every other command does.

**Test.** `RestoreSetupTest#aWriteProtectedBackupIsRestoredBesideTheOldLogAndVoterRecord`, `ArchiveTest#aLastNodeWithoutAnArchiveAndWithADamagedTableIsAvoided`.
