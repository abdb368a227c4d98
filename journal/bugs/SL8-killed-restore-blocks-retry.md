# SL8: A killed restore blocked its own retry

**Who found it.** A model tester, as a lead.

**How it showed.** The repeated command said that the directory already holds a cluster.

**Cause.** Only an exception removed what the restore had written.

**Fix.** A marker exists while a restore runs. The next restore deletes the earlier one's files, unless one of its nodes has run, and `cluster start` and `configure` refuse the directory.

**Test.** `BackupFaultTest.killedRestoreCanBeRepeated`.
