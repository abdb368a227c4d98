# The simulation's model of restored records

**Problem.** The reference model lacked a split's restoration of records. A run that reached one was checked only up to that split, which 2% of the seeds were allowed.

**Change.** The model restores a record whose higher revisions all came from separated ids that their source had merged, and disputes it. Every run is checked to its end.
No run of 400 seeds showed a restored record in a read of facts, so a further test starts each of its runs with such a split.

**What failed.** Of the first 24 such runs, 14 differed from the ledger. The model had four errors: it restored a variant that a recoding had replaced, listed the restored row in the split's own trace,
ignored the other id's prefix retraction, and kept the restored row beside the patient's own next one. After those corrections, 60 seeds agree. The ledger did not change.
