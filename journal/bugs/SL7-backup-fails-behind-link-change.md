# SL7: A backup's replay failed behind a slow link change

**Who found it.** A model tester, by reading.

**How it showed.** Only in a test: "a copied partition could not be replayed".

**Cause.** A serving replica stops if its queue is full and its first slice has waited 1 s for a link change's facts, so that it does not stall the node's other partitions.
A backup's replay used the same limit, although it reads the log at full speed and stalls nothing.

**Fix.** It waits for up to a minute, as for its other steps.

**Test.** `BackupReplayTest`.
