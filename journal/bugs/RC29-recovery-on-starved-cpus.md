# RC29: No recovery within 150 s of a power loss on starved CPUs

**Who found it.** A model tester, once, at a load average of 290 on 32 CPUs.

**How it showed.** Leaders changed and readiness flapped, although every node had replayed.

**Repeated.** Once, on six nodes that shared four CPUs with 30 busy loops, which is about the first run's load per CPU. All had replayed after 70 s, and none answered the last status request at 150 s.
Leadership was lost 10 times, and the nodes stopped being ready 27 times.

**Cause.** The processes paused for up to 8.3 s, of which 0.1 s was collection, and one leader sent nothing for 35 s. The election timeout is 450 ms.
A gateway decoded bulk batches on `SCHED_IDLE` threads, which get almost no CPU beside other processes, and a safepoint waits for every thread.
Three nodes shared two CPUs with 15 busy loops, were killed, and took small and bulk batches for 60 s after they were healthy again, which took 66 to 92 s in every run:

| Bulk threads | Small batches acknowledged | Longest wait for a safepoint | Losses of readiness |
|---|---|---|---|
| `SCHED_IDLE`, two runs | 0 of 12; 0 of 16 | 5.1 s; 7.9 s | 4; 12 |
| Nice +7, three runs | 129 of 130; 115 of 116; 107 of 109 | 0.8 s; 0.05 s; 0.15 s | 1; 0; 1 |
| None, two runs | 132 of 133; 137 of 137 | 0.16 s; 0.2 s | 1; 0 |
| None, and no other thread has a lower priority | 140 of 140 | 0.09 s | 0 |

These other recorded runs shared four CPUs, and dropped unsynced writes at each power loss:

| Nodes | Faults | Healthy after |
|---|---|---|
| 3 | All disks full; a wrong clock, a full disk and a power loss together | 57 s, 78 s |
| 6 | A replacement of a node with a power loss of all; a power loss with a zone's crash | The replacement took 136 s; 50 s |
| 6 | A replacement of a node while all disks were full; checked with the model of 0.5.0, without a violation | 3 s after the replacement |
| 9 | A full disk with a wrong clock; a power loss of all; a full disk | 6 s, 48 s, 8 s |
| 6, beside 12 busy loops | A power loss of all | 71 s |

Each recovered by itself. The run on nine nodes had no violation. The earlier ones on three and six differed from the checker's model of 0.4.0 in deaths, advice and disputes, which was not traced.
A run without faults differed in deaths and advice too. No run lost or repeated a write, or changed an as-of answer.

**Fix.** Those threads have nice +7, like the other background threads. Six nodes beside 30 busy loops on four CPUs were then healthy 65 s after a SIGKILL of all, and acknowledged 29 of 31 batches, in one run. Seed 206 itself was not run again.

**Cost.** A backfill takes more CPU from the syncs. That was not measured; [without any lower priority](../storm-tail.md#result), the median of a storm rose from 10 to 15 ms.

**Test.** `LowPriorityExecutorTest.threadsKeepAShareOfABusyCpu`, which failed without the fix. It checks the policy, because the failure needs minutes of starved CPUs.
