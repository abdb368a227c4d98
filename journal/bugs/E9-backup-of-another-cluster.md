# E9: Another cluster's backup was reported as this one's

**Who found it.** A model tester.

**How it showed.** Two clusters shared `backupDir` and a name.

**Cause.** The manifest's history was not compared.

**Fix.** Such a name is refused, each cluster has its own temporary directory, and the command says when its backup existed already.

**Test.** `BackupFaultTest.anotherClustersBackupIsNotReportedAsOwn`.
