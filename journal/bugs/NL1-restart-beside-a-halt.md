# NL1: A restart beside a halted partition left no node ready

**Who found it.** A model reviewer suspected it; a model reproduced it.

**How it showed.** Three nodes crashed 2 s after a merge, and its source partition did not open again. No node became ready in 180 s, so the members of every partition got 503.

**Cause.** The replay of a merge or link reads its source partition again, and a quiet node flushes rarely. A node's start also waited for each of its replicas, so one that waited for the source kept the node unready.
That also held for a replica that had only missed the merge, or was being rebuilt from the log.

**Fix.** A replica is flushed after an import, at most every 8 s. A start does not wait for a replica whose read of the source has failed, and the status names that wait.
In the same run all nodes were ready after 20 s, one of them without its store of the receiving partition, and the merged member was readable.

A crash before that flush is a case of [RC33](RC33-merge-spreads-a-halt.md): it halts the receiving partition, and in turn each one that imported from that since its own flush. In a recorded run with several merges and splits a second, that was six of the other seven partitions. All nodes were ready after 23 s, and the history had no violation.

**Cost.** A flush per merge or link, and so small table files; the effect on a bulk enrolment was not measured. A node whose replay waits long for a slow source can be ready before that partition serves.

**Test.** `HaltedSyncTest.mergeIsFlushedSoThatACrashDoesNotReplayIt` and `nodeBecomesReadyAlthoughAReplayNeedsTheHaltedPartition`. Both failed without the fix.
