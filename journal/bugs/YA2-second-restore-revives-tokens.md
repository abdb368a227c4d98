# YA2: Restoring one backup again revives the access that the first restored cluster ended

**Who found it:** a model tester. It is a case of [RC21](RC21-backup-revives-tokens.md), which 0.4.0 has for every restore with `--keep-tokens`.

**How it showed:** A backup was restored with `--keep-tokens`, and the new cluster revoked a tablet. The same backup was then restored again, with that cluster's definition. The tablet synced, and nothing was held.

**Cause:** The `access-changes` file beside the backup is the original cluster's own, so it counts as current. A restored cluster has another history, and writes a file only from its first backup on.

**Open.** The command prints the time through which it has the changes, and the manual says to repeat the later ones. A hold whenever `--definition` has another `historyId` than the backup would cover this case, but not a restore with the original definition. It has no test of its own.
