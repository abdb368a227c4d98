# FB2: A damaged `head` failed every restore

**Who found it.** A model tester, by reading.

**How it showed.** Once the cluster was gone, nothing replaced a missing or altered `head`, and no time could be restored, although each segment has a copy.

**Cause.** Only the writer used the copies.

**Fix.** A restore and `verify` use the newest intact segment's copy, and warn with its time. An archive that only 0.4.0 has written has no copies.

**Test.** `DamagedArchiveTest.aRestoreWarnsOfADamagedHeadAndUsesItsCopy`. `ArchiveTest` expected the failure, and now expects the warning and the same time.
