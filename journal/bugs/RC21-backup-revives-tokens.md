# RC21, OPS2: A restore with the old tokens undid or misdated later access changes

**Who found it.** RC21 was recorded as a limit; a model tester found OPS2.

**How it showed.** After `restore --backup --keep-tokens` a revoked token synced. After `--archive --until T`, access limits were those of T, and a reassignment after T refused the earlier token's upload and recalled nothing.

**Cause.** Nothing beside a backup recorded later changes. Those from an archive were dated to T, so every lost package appeared to follow them.

**Fix.** A node that has written a backup keeps every change of credentials, signing keys and access limits in `backupDir/access-changes@…`, and the restore replays the later ones as it does an archive's. Each change keeps its own time, inside the lost interval, unless that is ahead of the clock.

**Open.** A backup that is copied without that file cannot know later revocations (`RestoreSetupTest#aBackupThatIsCopiedAloneRevivesNoToken`). Refusing `--keep-tokens` there would refuse every backup of 0.4.0, and a file copied with the backup is as old as it.

**Cost.** With later changes, the restore needs the space of one more copy.

**Test.** `RestoreSetupTest#keptTokensHaveTheAccessChangesAfterTheBackupAtTheirOwnTimes`.
