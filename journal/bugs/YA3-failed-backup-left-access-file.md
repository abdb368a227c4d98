# YA3: A failed backup left an `access-changes` file

**Who found it:** the slow test `BackupIoErrorTest.backupWhoseRenameIsNotSyncedIsDiscarded`. No release had it.

**How it showed:** With failing syncs of `backupDir`, the backup was discarded, but the file stayed. The manual says that a failed backup leaves nothing.

**Cause:** The file was written before the backup's rename, and was kept when its own sync failed.

**Fix:** It is written after the rename's sync, and its failure undoes the rename and deletes a new file. A crash between the two leaves a first backup without the file, whose restore is held.

**Test:** That test, unchanged.
