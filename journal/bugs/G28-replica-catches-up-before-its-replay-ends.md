# G28: A partition counted as caught up before its replay had ended

**Who found it.** A model developer, in a node's status.

**How it showed.** While a partition replayed a long entry, the status said that it waited for another replica to confirm the digest.
The digest that it then compared could also precede the last replayed entries.

**Cause.** A replica was handed to the apply loop once its oldest queued slice was under 50 ms old, which holds for any slice that was just queued.

**Fix.** It must also have applied every entry up to the catalog's position at the start of the replay.

**Test.** `SupervisionSimulationTest#replicaHasNotCaughtUpWhileItAppliesAReplayedEntry`.
