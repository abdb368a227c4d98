# G1: An accepted drug table stopped the cluster for good

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After an import of 2.3 million concepts got 200, every catalog failed, also after each restart.

**Cause.** Only the upload was checked against the 8 MiB limit. The merged table was logged, and apply decoded it with the same
check.

**Fix.** Apply decodes without a limit, and the gateway checks the merged table (413). A table also has at most 100,000
compositions of 500 ingredients, and an import reserves its memory. A directory that 0.2.0 left in this state served again.

**Test.** `CodeTableLimitTest#importIsRefusedIfTheMergedTableExceedsTheLimit` and `#loggedTablePastTheLimitIsApplied`.
