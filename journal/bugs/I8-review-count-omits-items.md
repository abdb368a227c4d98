# I8: The count of open reviews omitted acknowledged conflicts (also H2)

**Who found it.** A model tester, on 0.2.0.

**How it showed.** It was 2,400 after 6,000.

**Cause.** Only one batch of unindexed rows was added, to the index's latest total.

**Fix.** All batches are added, to the total as of the read.

**Test.** `ReviewScenarioTest#countIncludesEveryUnindexedConflict`.
