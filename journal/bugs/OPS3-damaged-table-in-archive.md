# OPS3: A damaged table file made the archive unrestorable

**Who found it.** A model tester.

**How it showed.** One flipped bit on one of three replicas entered a checkpoint. `verify` passed, and the restore failed.

**Cause.** The upload copied unchecked bytes, `verify` only decrypted, and a restore knew one checkpoint.

**Fix.** The writer copies each new file to its own disk, checks the table's blocks or the manifest, and takes the store from another replica on a failure. It reads each upload back, and keeps reading what a restore needs; damage makes it take a new checkpoint, which rewrites the damaged parts. `verify` and the restore share one download, which makes the same checks and falls back to an earlier checkpoint. A damaged segment no longer fails the times before it.

**Earlier archives.** `verify` now shows a damaged file that 0.4.0 uploaded. Checked files have other names, so the first checkpoint after the upgrade is a full copy.

**Cost.** Each upload is also downloaded, the writer needs disk space for four table files, and it reads up to 1 MiB/s from the store.

**Test.** `ArchiveTest#aLastNodeWithoutAnArchiveAndWithADamagedTableIsAvoided`, `DamagedArchiveTest`, `ArchiveSweepTest`.
