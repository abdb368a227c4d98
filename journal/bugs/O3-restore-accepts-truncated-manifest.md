# O3: A restore accepted a shortened store

**Who found it.** A model tester.

**How it showed.** Its partition never served, while `start` and `status` exited with 0.

**Cause.** RocksDB opens a shortened MANIFEST at an earlier flush.

**Fix.** The backup lists a checksum for each file, which costs one more read of it on each side. Each store must end at the backup's entry, which also covers older backups. A failed restore deletes what it created. `start` and `status` need every partition served.

**Test.** `BackupFaultTest.backupWithoutChecksumsIsRefusedIfAStoreEndsEarly`.
