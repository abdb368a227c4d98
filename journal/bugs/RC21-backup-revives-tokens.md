# RC21, OPS2, XO8: A restore with the old tokens undid or misdated later access changes

**Who found it.** RC21 was recorded as a limit; a model tester found OPS2.

**How it showed.** After `restore --backup --keep-tokens` a revoked token synced. After `--archive --until T`, access limits were those of T, and a reassignment after T refused the earlier token's upload and recalled nothing.

**Cause.** Nothing beside a backup recorded later changes. Those from an archive were dated to T, so every lost package appeared to follow them.

**Fix.** A node that has written a backup keeps every change of credentials, signing keys and access limits in `backupDir/access-changes@…`, and the restore replays the later ones as it does an archive's. Each change keeps its own time, inside the lost interval, unless that is ahead of the clock.

A backup is complete only once that file exists, and a stop saves the last changes.

**Without a current file.** A backup that is copied alone cannot know later revocations, and a copied file is only as new as its copy. The file therefore names its own directory and inode. If it is missing or a copy, or an archive has a gap or a damaged access change, the entry that records the restore also starts a hold: tokens, or without `--keep-tokens` sign-ins, get 503 until an administrator confirms.
Refusing `--keep-tokens` there was rejected, because every backup of 0.4.0 lacks the file. Status 401 was rejected, because it makes tablets erase their packages.

**XO8.** A model tester then killed the node that had taken the backup, before a revocation. Every node now keeps a file in a `backupDir` that has one, and the newest counts (`RestoreSetupTest#aNodeContinuesTheFileOfADeadNodeInASharedBackupDir`).

**Open.** Without a shared `backupDir`, a node's own file lacks the changes that the others accepted while it was down (`RestoreSetupTest#theFileOfANodeThatWasDownRevivesNoToken`). Only a hold after every restore would cover that, and would stop every restore that follows 0.4.0's manual.

**Cost.** With later changes, the restore needs the space of one more copy. A held cluster serves no tablet until one more request.

**Test.** `RestoreSetupTest#keptTokensHaveTheAccessChangesAfterTheBackupAtTheirOwnTimes`, `#aCopiedBackupRevivesNoToken`, `#aStopSavesTheLastRevocation`; `ProviderSignInTest#aRestoreThatMayLackRevocationsWaitsForItsConfirmation`.
