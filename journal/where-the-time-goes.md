# Where the time goes

The main job is `storm` with charts at its full size: 2.4M members and 30M facts, 6,000 full syncs in 20 s, 1,000 live rows/s, and a backfill of 3M claim rows offered at the start.
No cluster of machines was available, so `national` on 24 machines was not run. Three nodes had 4 virtual CPUs each of one otherwise idle 32-CPU AMD EPYC machine, with one disk and loopback.

```sh
benchmarks/time-scenario load storm
benchmarks/time-scenario start
benchmarks/profile-scenario storm --set syncs.chart=true
```

The table has the medians of three runs of `bf9ccae6`, with their ranges. The histories were not checked. Nodes are sampled about three times a second.
With three nodes, half means the second, and 90% and the last are both the third, so the tail is counted from the second.

| Phase | Limit | Half of the nodes | 90%, and the last | Tail | Time until then |
|---|---|---|---|---|---|
| Backfill saved and applied | 4.9 s | 22.1 s (21.7 to 26.6) | 22.1 s (22.1 to 26.7) | 0 to 0.4 s | See the next row |
| Backfill recomputed | 8.0 s | 31.0 s (30.3 to 37.2) | 31.4 s (30.5 to 37.3) | 0.1 to 0.4 s | Computing 78%, in the kernel (sockets and files) 8%, network interrupts 1%, waiting for the disk 1%, idle 11% |
| One sync | 1.3 ms of CPU time, and one write to disk | Typical: 13.3 ms (13.3 to 14.5) | Slowest 1%: 50 ms (47 to 65) | The slowest: 95 to 137 ms | Means: waiting for the commit 4.1 ms and for the replicas' rows 1.7; assembling 3.1, rendering 1.3, parsing and planning 0.6. The rest is TLS, transport and the client. |

**The limit** is CPU time. The estimated floors are 31 µs for a [claim row](claims-row.md#each-step-beside-its-floor) on three replicas, 19 of them before recomputation, and 1.3 ms for a [sync](sync-cpu.md#cost-beside-floor) without its charts.
The syncs and live rows need 0.4 of the 12 CPUs, and the backfill 93 CPU-seconds of the rest. The job therefore takes **3.9 times its limit**. Its stored facts are 140 MB a replica, so neither disk nor network limits it.

**Why the last was last.** No node is: they end within a sample or two of each other, because they apply the same log, and it was a different one each time. Their work is unequal, however:
in every run the same node idled for 17 to 22%, while another idled for 3 to 7%. That was not traced.

## What stands in the way

The nodes are busy, so each needs less to do. In the 20 s of syncs they used 218 of 240 CPU-seconds:

| Threads | Share |
|---|---|
| Applying the backfill | 14% |
| Drains, flushes and merges | 13 to 18% |
| Event loops | 10% |
| Recomputation | 10% |
| The gateway's workers, which parse the backfill | 8% |
| The optimizing compiler, since each run follows a restart | 7% |

No group exceeds a fifth, so no single change reaches twice the limit. Merges and the compiler are not in the floor at all. The largest untried change is to write bulk slices as sorted files,
which needs a new rule of recovery. No speed work was done for 0.5.0.

## The cost of 0.5.0's fixes

The same runs alternated with three of 0.4.0. In every row, the two ranges overlap.

| `storm` | 0.4.0 | `bf9ccae6` |
|---|---|---|
| No charts: median, ms | 12.2, 13.3, 9.9 | 12.0, 10.5, 10.4 |
| p99, ms | 44, 57, 37 | 37, 36, 35 |
| Backfill reflected, s | 35, 42, 29 | 33, 30, 29 |
| Charts: median, ms | 15.1, 12.4, 11.6 | 14.5, 13.3, 13.3 |
| p99, ms | 63, 45, 41 | 65, 50, 47 |
| Assembling, mean ms | 3.3, 2.3, 2.5 | 3.3, 3.0, 3.1 |
| Backfill reflected, s | 40, 32, 31 | 37, 31, 30 |

The host withheld 82 to 136 CPU-seconds from the first two runs of 0.4.0 and the first of `bf9ccae6`. In the undisturbed third pair, a sync with charts takes 14% longer, and one without 5%.

The release, `aa5d7670`, is clearly slower: [the manual](../docs/performance.md#release-050) has its runs, in which the host withheld at most 4.4 CPU-seconds. The cost was measured only at the end, so no fix between the two commits is known to cause it. The stages without charts, as means in ms:

| Stage | 0.4.0 | `aa5d7670` |
|---|---|---|
| Planning | 0.41, 0.41, 0.44 | 0.80, 0.83, 0.95 |
| Waiting for the commit | 3.8, 3.5, 3.5 | 5.5, 4.5, 5.3 |
| Waiting for the replicas' rows | 1.6, 1.2, 1.2 | 3.0, 2.3, 3.6 |
| Assembling | 1.1, 1.1, 1.1 | 1.9, 1.6, 2.2 |
| Rendering | 0.86, 0.86, 0.85 | 1.1, 1.1, 1.2 |

Every stage is slower, which would fit bulk decoding no longer running at `SCHED_IDLE` ([RC29](bugs/RC29-recovery-on-starved-cpus.md)). That was not tested.
