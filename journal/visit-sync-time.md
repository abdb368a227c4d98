# Where the visit sync's time goes

All runs have three nodes pinned to 4 virtual CPUs each, with 8 GiB of heap and 4 GiB outside it, on one otherwise idle 32-CPU AMD EPYC virtual machine with one disk and loopback.
The simulator has the other 20 CPUs. `benchmarks/time-build` loads each build's population once, and starts every run from a copy.

## Release 0.5.0

The population has its full size: 720,000 members and 77.3M facts, which load in 264 s and take 17 GB for three copies. Each column is one run. Their histories were not checked, because the checker did not model findings yet.

```sh
export PROFILE_LINE_COUNT=60 SKIPS_CHECK=1
time-build load visit-storm
time-build run visit-storm --set syncs.warmupSeconds=20
time-build run visit-capacity --set search.enabled=false --set syncs.skipOverlapping=true \
  --set syncs.perSecond=25 --set syncs.seconds=60 --set feeds.live.rowsPerSecond=0 --set syncs.feedAloneSeconds=0
```

The storm overloads the release, so the second run shows the phases of a sync that does not queue. The stages' percentiles are upper bounds of histogram buckets.

| | Limit | `visit-storm` | 25 syncs/s without a feed |
|---|---|---|---|
| All syncs done | 8 s, their arrival | 141 s at most; 18 syncs/s | |
| Backfill saved; reflected | 3 s | 143 s; 170 s | |
| CPU time per sync | 6 ms | Saturated | 395 ms |
| Whole sync: median; p90; p99 | 10 ms | 98 s; 120 s; 130 s | 177 ms; 473 ms; 814 ms |
| Commit in the log: median; p99 | One write to disk | 7.5 ms; 50 ms | 3 ms; 25 ms |
| Replicas' rows: median; p99 | | Refused at once; over 1 s | 100 ms; 1 s |
| The rest, mostly deriving charts | | Not timed by this release | Not timed; 23% of the samples |
| Commits; attempts per sync | 1; 1 | 3.3; 22 | 1.01; 1.05 |
| Syncs refused at least once | 0 | All 2,400 | 4% |
| Decisions applied | | 87.3% | 88.5% |
| Computing | | 94.2% | 78.3% |
| Sending: kernel (sockets and files); network interrupts | | 4.3%; 0.7% | 3.6%; 0.4% |
| Waiting for the disk | | 0% | 0.6% |
| Idle | | 0.7% | 17.1% |

The shares are the ticks of the nodes' 12 CPUs in `/proc/stat` while syncs fell due.

**The limit** is CPU time, counted from a microbenchmark of the steps that a sync cannot avoid, for its mean of 7.85 members: 1.3 ms for a sync without findings, 2.85 ms to append findings and evaluate the rules that read them
on three replicas, 1.5 ms to extend and compress each chart once, and 0.2 ms to parse. Twelve CPUs could thus serve 2,000 syncs/s. The storm's syncs would need 1.8 of them, which leaves 10.2 for the backfill's 31 CPU-seconds.
A sync of 20 members has about 5 ms of work on one replica, in parallel, beside a handshake and one write to disk, which gives about 10 ms. The release takes **66 times the CPU time of the limit**.

**Why the slowest were slowest.** Without overload they had more work. In the storm, size made no difference: every sync waited in retries for admission, and the refused and hedged attempts cost further commits.

| Members in the sync, at 25 syncs/s | Median; p99, ms | With a chart of 10,000 facts or more |
|---|---|---|
| 1 | 71; 587 | 188; 423 |
| 7 | 163; 669 | 327; 821 |
| 20 | 313; 1,211 | 421; 1,034 |

**The nodes are busy, so each needs less to do.** Of the 395 ms, the apply workers take 209, the gateway's virtual threads 69, and the store's compactions 34. Of the samples of Java code:

| Work | Share |
|---|---|
| Applying findings, on a whole decoded chart | 64% |
| Of that, evaluating the rules after each finding | 46% |
| Deriving a chart again at the gateway | 22% |
| Within both: classifying facts, mostly by their local codings | 34% |
| Within both: decoding blocks into a timeline | 21% |

An earlier probe measured 129 to 146 ms. Its facts had no display texts or local codings, no chart exceeded 1,000 facts, and it omitted each member's first sync.

**`visit-capacity` has no rate.** Its feed alone exceeds the cluster: 20 s of 20,000 rows/s took 34 s. With 15 syncs/s beside it, the cluster saved 10,200 rows/s and served 6 syncs/s, with a median wait of 32 s.

## Each change by itself

Alternating runs on a tenth of the population, without a feed or hedging. Every history was checked, and none had a violation. At 20 syncs/s the total includes much work that is not the syncs': compaction
after the load, scrubbing and JIT compilation. The sum of the apply workers and the virtual threads is the better measure.

```sh
time-build run visit-profile --set scale=0.1 --set syncs.perSecond=20 --set syncs.warmupSeconds=30 --set syncs.seconds=24
```

| Commit | Change | Total CPU ms per sync | Apply workers | Virtual threads | Median, ms | p99, ms | Commits per sync |
|---|---|---|---|---|---|---|---|
| `5f222b59` | Release 0.5.0 | 461, 330, 339 | 257, 185, 191 | 66, 45, 48 | 185, 91, 97 | 1,204, 473, 601 | 1.044 |
| `88f19ab0` | Findings are appended without a read, and evaluate only their rules | 171, 158, 174 | 63, 59, 66 | 19, 18, 20 | 25, 23, 27 | 239, 217, 213 | 1.044 |
| `0d231bf7` | One commit per sync, and renewals without charts (two runs) | 152, 163 | 64, 66 | 11, 13 | 23, 23 | 169, 239 | 1.000 |
