# FB1: A restored cluster that started without its data was empty

**Who found it.** A model tester suspected it by reading, and a model developer repeated it.

**How it showed.** If all voters started before their data directories were copied, they created an empty ledger. If only some did, the cluster waited, as it should,
but such a node then ignored the copied data as older than its own, and told the operator to delete it. A node that was added later on an old host refused to start beside the old log in `logDir`.

**Cause.** Only the data directory showed that a cluster was restored, and an empty `stores/` counted as later data.

**Fix.** A restore sets `restored` in each `node.json`. Such a node offers no empty log, and always has its own directory in `logDir`. Restored data is installed unless the node has a store's files.

**Test.** `RestoreSetupTest.aNodeThatStartsWithoutItsRestoredDataWaitsForIt` and `aWriteProtectedBackupIsRestoredBesideTheOldLogAndVoterRecord`.
