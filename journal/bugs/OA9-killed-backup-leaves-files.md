# OA9: A killed backup left its partial copy

**Who found it.** A model tester.

**How it showed.** After a node was killed during a backup, `backupDir/.incomplete-…` stayed, with unencrypted patient data.

**Cause.** Only that node's next backup deleted it.

**Fix.** The node deletes it at its start, before it waits for free space.

**Test.** `RestoreSetupTest#aStartDeletesTheFilesOfAKilledBackup`.
