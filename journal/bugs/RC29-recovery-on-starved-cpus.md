# RC29: No recovery within 150 s of a power loss on starved CPUs (open)

**Who found it.** A model tester, once, at a load average of 290 on 32 CPUs.

**How it showed.** Leaders changed and readiness flapped, although every node had replayed.

**Repeated.** Once, on six nodes that shared four CPUs with 30 busy loops, which is about the first run's load per CPU. All had replayed after 70 s, and none answered the last status request at 150 s.
Leadership was lost 10 times, and the nodes stopped being ready 27 times.

**Cause.** The processes paused for up to 8.3 s, of which 0.1 s was collection, and one leader sent nothing for 35 s. The election timeout is 450 ms.
The likely reason is that a safepoint or a lock waits for a `SCHED_IDLE` or niced thread, which gets almost no CPU beside other processes. That was not tested; a run without those priorities would show it.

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

**Fix.** None.

**Test.** None, because the failure needs minutes of starved CPUs.
