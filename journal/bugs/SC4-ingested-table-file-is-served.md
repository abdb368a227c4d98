# SC4: An only replica served a table file that another program had added

**Who found it.** A model tester, in the fix of [K17](K17-fault-below-a-commit.md).

**How it showed.** An as-of answer gained a fact.

**Cause.** Ingesting a file that overlaps none raises no sequence number, and only removed files were checked.

**Fix.** The list that a close writes is marked complete, and a file outside it then counts as an edit. After a crash the list is incomplete, which stays open with K17.

**Test.** `StoreTest.tableFileThatAnotherProgramIngestedIsFound`. The test and the tester's script fail without the fix, and pass with it.
