# OPS5: A restored cluster wrote events into its own lost interval

**Who found it.** A model tester.

**How it showed.** The first recomputed versions preceded the entry that ends the lost interval, so their cursors and times got 410.

**Cause.** Recomputation started with the first serving partition, and the restore was recorded once all of them served.

**Fix.** A node records the restore as soon as its catalog has caught up, and recomputes only afterwards.

**Test.** `RestoreSetupTest#noNewEventIsInTheLostIntervalWhileAStoreCannotOpen`.
