# SC4: An only replica serves table files that another program ingested

**Who found it.** A model tester, on the fix of K17.

**How it showed.** An as-of answer changed.

**Cause.** The list of table files detected only removals.

**Fix.** A list that a close wrote is complete, so a further file contradicts it. After a crash it is not, which remains part of
K17.

**Test.** `StoreTest.tableFileThatAnotherProgramIngestedIsFound`.
