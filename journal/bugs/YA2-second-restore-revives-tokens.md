# YA2: Restoring one backup again revives the access that the first restored cluster ended

**Who found it:** a model tester. It is a case of [RC21](RC21-backup-revives-tokens.md), which 0.4.0 has for every restore with `--keep-tokens`.

**How it showed:** A backup was restored with `--keep-tokens`, and the new cluster revoked a tablet. The same backup was then restored again, with that cluster's definition. The tablet synced, and nothing was held.

**Cause:** The `access-changes` file beside the backup is the original cluster's own, so it counted as current. A restored cluster has another history, and writes a file only from its first backup on.

**Fix:** Every restore now [holds access](RC21-backup-revives-tokens.md) until it is confirmed, and the command says to repeat the changes of any cluster that was restored since. A hold only for a `--definition` with another `historyId` would have missed a restore with the original definition.

**Cost:** That of RC21.

**Test:** `RestoreSetupTest#aSecondRestoreOfOneBackupRevivesNoToken`, which was seen to fail.
