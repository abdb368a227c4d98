# I5: Merges of large charts stopped every node

**Who found it.** A model tester, on 0.2.0.

**How it showed.** 24 merges of 180,000 facts each were acknowledged at once, and all nodes exited, also after restarts.

**Cause.** Every partition imported at once and outside any permit, and the receiving timeline outlived its permit.

**Fix.** A replica first reads the giving chart's size, which also waits for that partition, and then holds a node-wide permit
until its commit. Taking the permit first could deadlock. Each import costs one more read, and large ones run in turn. A directory
that 0.2.0 left crashing served again.

**Test.** `ImportFetcherTest`, `ChartStoreTest#linkChangeHoldsItsPermit`, `LopsidedInputTest#pairsOfLimitsThenRestart`.
