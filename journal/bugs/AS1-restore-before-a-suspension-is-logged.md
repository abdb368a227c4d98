# AS1: A restore could miss a suspension that covered its time

**Who found it.** A model, while writing the test of a restore across a suspension.

**How it showed.** A suspension starts at the entry that failed, and is logged about a second later. A restore to a time between the two did not know it.
With the defect its replay failed, and without the defect it evaluated the member, which changed the answers as of those times.

**Cause.** The replay read the suspensions ahead, but only up to the restored time.

**Fix.** The archive's head has the latest archived topology, which lists every suspension. That also saves the replay its second pass over the log.

**Test.** `SuspensionTest#anArchiveRestoresTheRowsOfASuspension` restores to the failure, into the suspension and past its repair.
