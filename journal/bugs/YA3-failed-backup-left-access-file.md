# YA3: A failed backup left an `access-changes` file

**Who found it:** the slow test `BackupIoErrorTest.backupWhoseRenameIsNotSyncedIsDiscarded`. No release had it.

**How it showed:** With failing syncs of `backupDir`, the backup was discarded, but the file stayed. The manual says that a failed backup leaves nothing.

**Cause:** The file was written before the backup's rename, and was kept when its own sync failed.

**Open.** The test is right. The file must be written after the rename's sync, and its failure must undo the rename and delete a new file.
