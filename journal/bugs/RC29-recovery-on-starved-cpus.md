# RC29: No recovery within 150 s of a power loss on starved CPUs (not reproduced)

**Who found it.** A model tester, once, at a load average of 290 on 32 CPUs.

**How it showed.** Leaders changed and readiness flapped, although every node had replayed.

**Cause.** Unknown. These recorded runs shared four CPUs, and dropped unsynced writes at each power loss:

| Nodes | Faults | Healthy after |
|---|---|---|
| 3 | All disks full; a wrong clock, a full disk and a power loss together | 57 s, 78 s |
| 6 | A replacement of a node with a power loss of all; a power loss with a zone's crash | The replacement took 136 s; 50 s |
| 9 | A full disk with a wrong clock; a power loss of all; a full disk | 6 s, 48 s, 8 s |
| 6, beside 12 busy loops | A power loss of all | 71 s |

Each recovered by itself. The run on nine nodes had no violation. The others differed from the checker's model of 0.4.0 in deaths, advice and disputes, which was not traced.
A run without faults differed in deaths and advice too. No run lost or repeated a write, or changed an as-of answer.

**Fix.** None.

**Test.** None, because the failure did not repeat.
