# G25: The cluster recovers late from overload

**Who found it.** A model developer, with scenario `overload`.

**How it showed.** With 1 GiB heaps on shared cores, 0.2.0 recovered in 19 s, f494c67f in 29 s, and two later builds not within 30
s. The limit is 10 s. No checked answer was wrong.

**Cause.** Unknown. Compaction's CPU time per sync rose; 60743526 is the only change of the store between the last runs.

**Fix.** None. Those runs were at load averages of 93 to 145, and that of 0.2.0 at 44, so they do not show a regression. Three later runs at `scale` 0.25
had no violation, and each recovered in 2 s:

| Build | Heaps | CPUs | Probed capacity, syncs/s | Served under overload | Backlog gone, s |
|---|---|---|---|---|---|
| 0.2.0 | 3 GiB | 12, shared with the load | 833 | 1,043 | 2.0 |
| About be4a5364 | 3 GiB | The same | 639 | 945 | 4.0 |
| The same | 1 GiB | 4 per node, and 4 for the load | 958 | 1,565 | 2.7 |

The conditions were later tried again on 99a21e11: 1 GiB heaps, with the three nodes and the load on the same 4 CPUs, and 1,500 syncs/s offered for 45 s at `scale` 0.05. One run each:

| Devices | Cooldown, syncs/s | Load average | Served under overload | Backlog gone, s | Waits normal, s |
|---|---|---|---|---|---|
| 400 | 20 | 76 | 202 | 1.2 | 0 |
| 2,000 | 20 | 48 | 194 | 4.3 | 3 |
| 2,000, not checked | 300 | 50 | 277 | 3.3 | 4 |

We expected the last row to fail, since its cooldown exceeds what was served, and it did not. An idle machine at `scale` 0.2 recovered within 3 s.
So it is no longer listed as a known issue, although no cause was found and no change is known to have fixed it. Scenario `overload` still fails a recovery of over 10 s.

**With charts (RD29, RC30, RC38).** One run each of 8f935403 with incremental syncs and held charts: 1,000 syncs/s offered for 45 s beside feeds, then 20. Three nodes with 1 GiB heaps shared 4 CPUs with the load, whose own lateness reached 8 s. Neither had a violation.

| `scale` | Fault | Served under overload | Backlog gone, s | Waits normal, s | Longest wait, s |
|---|---|---|---|---|---|
| 0.05 | None | 92 | 3.3 | 3 | 14 |
| 0.04 | The leader cut off for 20 s | 68 | 3.9 | 5 | 18 |

Every sync that was sent had its actions accepted. Nothing was changed for these ids, and no run at full size was made.

**Test.** None: it would be a timed test. One source of extra work under overload (RD29) ended when [replicas began to keep the charts](../charts-on-replicas.md); see `ReplicaChartTest`. It was not known to cause the late recovery.
