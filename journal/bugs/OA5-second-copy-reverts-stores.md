# OA5: Copying a restored node's directory again reverted its stores

**Who found it.** A model tester.

**How it showed.** Following the output of `cluster configure` lost every later write.

**Cause.** The directory still held the restored stores under their live names.

**Fix.** A restore writes `data/restored`, which a node moves into place only if it has no stores. In a directory that an earlier release restored, delete each `data` before copying.

**Test.** `BackupFaultTest.restoredDataIsUsedOnlyOnce`.
