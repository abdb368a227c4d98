# WA4: An outdated `access-changes` file had no warning

**Who found it.** A model tester by reading; another on a node whose `backupDir` was full.

**How it showed.** A revocation did not reach the file, and the status had no warning. A restore would have held access and printed the file's earlier time.

**Cause.** The task only logged its failure, at every attempt.

**Fix.** The status warns while the last update has failed, or the current one has taken over a minute. The failure is logged once.

**Cost.** None known. A `backupDir` that has no such file any more, as after an unmount, still gets no warning: it looks like one that never had a backup.

**Test.** `RestoreSetupTest#theStatusWarnsWhileTheAccessFileCannotBeUpdated`, which was seen to fail. No test covers the hung update.
