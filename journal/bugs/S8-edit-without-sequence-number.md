# S8: An edit without a sequence number gave wrong answers

**Who found it.** A model tester.

**How it showed.** After `deleteFilesInRanges` on a stopped store, it answered without a fact until its scrub ended.

**Cause.** Only a raised sequence number marked a store as edited.

**Fix.** RocksDB writes a new OPTIONS file at each open. The store records its own, so an open by any other program makes it wait for a scrub, even a harmless one. A store that an earlier release opened last has no record.

**Test.** `StoreTest.openByAnotherProgramMarksTheStoreUntilItIsVerified`.
