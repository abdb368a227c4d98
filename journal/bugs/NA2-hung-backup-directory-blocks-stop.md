# NA2: A hung `backupDir` blocked a node's stop

**Who found it.** A model tester, by reading [RC21](RC21-backup-revives-tokens.md)'s first fix. No release had it.

**How it showed.** In a test that blocks the writer of `access-changes@…`, the node did not stop within two minutes. It was not tried with a hung mount.

**Cause.** The stop waited for that task, and then wrote the file once more.

**Fix.** The stop abandons the task after 2 s, and writes nothing.

**Cost.** The file can lack the last second before a stop. The restore's hold, and the time that it prints, cover that.

**Test.** `RestoreSetupTest#aBlockedWriteOfTheAccessFileDoesNotBlockAStop`, which was seen to fail.
