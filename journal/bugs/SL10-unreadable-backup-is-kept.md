# SL10: A backup whose manifest could not be read was kept

**Who found it.** A model developer, with `BackupIoErrorTest`.

**How it showed.** While reads of `backup.json` failed, `cluster backup` exited with 1, but left the backup under its name.

**Cause.** The manifest was the only file that was not read back before the backup's directory was renamed.

**Fix.** It is now, and a failure deletes the incomplete directory.

**Test.** `BackupIoErrorTest#backupWithAnUnreadableManifestIsDiscarded`.
