# WA2: An interrupted restore left an unencrypted copy

**Who found it.** Two model testers.

**How it showed.** After SIGINT or SIGKILL, `.NEW-replay-*` stayed beside the new directory, also once the restore had been repeated. The manual said to delete it.

**Cause.** Each run deleted only its own temporary backup, and replayed before it locked the new directory, so it could not tell an abandoned one from one in use.

**Fix.** The command holds that lock throughout, and first deletes the earlier temporary backups of its directory.

**Cost.** None known. The copy still stays until the restore is repeated.

**Test.** `BackupFaultTest#aRestoreDeletesTheTemporaryBackupOfAKilledOne`, which was seen to fail.
