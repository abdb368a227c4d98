# OF1: A backup whose last sync failed could not be repeated

**Who found it.** A model tester, beside the fix of [SL10](SL10-unreadable-backup-is-kept.md). Release 0.2.0 has it too.

**How it showed.** After one failed sync of `backupDir`, the failed backup stayed under its name, and each repeat failed.

**Cause.** That sync follows the rename, and only the incomplete path was deleted.

**Fix.** The rename is undone if its sync fails.

**Test.** `BackupIoErrorTest#backupWhoseRenameIsNotSyncedIsDiscarded`.
