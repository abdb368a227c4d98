# OA11: A restored cluster without its log returned to the backup

**Who found it.** A model tester.

**How it showed.** It served, without its later writes.

**Cause.** `backup.json` and `origin.json` were initial states at every start.

**Fix.** Both are deleted once the node has started.

**Test.** `BackupFaultTest.restoredDataIsUsedOnlyOnce`.
