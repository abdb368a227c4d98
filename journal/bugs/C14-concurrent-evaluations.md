# C14: One sync of six large charts stopped all nodes

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Each chart had 240,000 unclassified rows.

**Cause.** A cached chart's permit covered its load but not its evaluation.

**Fix.** The permit covers both, so the largest charts are evaluated in turn.

**Test.** `ChartStoreTest#evaluationOfACachedChartHoldsItsPermit`.
