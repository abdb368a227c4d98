# WA1: A hung `backupDir` blocked a node's start, and its stop during a backup

**Who found it.** A model tester of [NA2](NA2-hung-backup-directory-blocks-stop.md)'s fix.

**How it showed.** While a node's lookups in `backupDir` blocked, it did not become ready. With a shared `backupDir`, as the manual advises, no node would restart. Release 0.4.0 started.
A node whose running backup hung did not exit on SIGTERM, also in 0.4.0.

**Cause.** Since [OA9](OA9-killed-backup-leaves-files.md), the start waited for the deletion of a killed backup's files. The stop waited for the backup's thread without a limit.

**Fix.** The deletion runs on its own thread, and shares a lock with the next backup. The stop abandons a backup after 20 s.

**Cost.** An abandoned backup's files stay until the next start. `RestoreSetupTest#aStartDeletesTheFilesOfAKilledBackup` now waits for the deletion.

**Test.** `HungBackupDirectoryTest`, which was seen to fail.

A backup that outlasts the stop's 20 s cannot harm a store: `Database` refuses every native call once it is closed. That was read in the code, not run.
