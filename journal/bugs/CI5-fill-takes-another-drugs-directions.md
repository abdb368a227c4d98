# CI5: A fill took the directions of another drug

**Who found it:** CI, in the last fix of [YC1](YC1-changed-comment-disputes-record.md).

**How it showed:** One revision had two variants that were different fills. The chart showed the one without directions with those of the other.

**Cause:** Directions were copied between all variants of a revision.

**Fix:** Only a copy that is equal apart from its directions and details supplies them.

**Cost:** None known.

**Test:** Seed 3 of `ChartHistoryTest.everyPathGivesTheSameChart`, unchanged, which failed before. It was not shown on a cluster.
