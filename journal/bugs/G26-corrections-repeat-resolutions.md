# G26: One batch of corrections exhausted the heap of each node that received it

**Who found it:** CI, in `LopsidedInputTest#randomShapes`. It was a regression from the fix of HD3, and in no release.

**How it showed:** A batch with many revisions of a few records, each for several patients, stopped a node with a 1 GiB heap. Its resends stopped the other two.
A heap histogram showed 10 million strings.

**Cause:** Each active row proposed to close the item of every pair of patients at every lower revision, whether or not that item existed, and also for patients
whose rows were refused. Nothing bounded the quarantine items that a batch derived, and each repeats its row for up to 15 other patients.

**Fix:** A batch examines each lower revision once, only for the record's accepted patients, and closes only open items. Derived items and closed ids together are limited
to 32 MiB per batch, whichever check derives them. This changes what a node proposes, not what an entry writes.

**Test:** `LopsidedInputTest#correctionsOfRevisionsThatManyPatientsShare`, `#largeRowsThatManyPatientsShare` and `#randomShapes`.
