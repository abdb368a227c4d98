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
| `1c9b9963` | The replicas keep and extend the charts | 150, 141, 145 | 64, 62, 64 | 2.5, 2.3, 2.4; 5.0 more on its own threads | 21, 20, 21 | 90, 91, 98 | 1.000 |
| `f73ce2cd` | Rules read a snapshot with horizons | 93, 80, 87 | 10.5, 10.4, 10.5 | 2.6, 2.3, 2.5; 4.4 more | 13, 12, 13 | 29, 28, 34 | 1.000 |

The last two rows ran on another machine than the first three, at the same time as each other on disjoint CPUs, and with the later method described below. The smaller changes after them were not timed by themselves.

## After the redesign

This is `60ba1794` at full size, which loads in about six minutes and takes 23 GB with its caches. The method changed in three ways since the runs of 0.5.0:

- Each phase waits until the nodes have prepared the visited members. That favours this build, since 0.5.0 prepares none. The wait was 15 to 35 s before a storm; no storm was timed without it.
- The storm's warm-up lasts 60 s and has 4,000 rows/s beside it. Without rows, compilation took a fifth of a short storm's CPU time.
- Tablets do not decide a weight alert that their own weighing supersedes. That raises the share of applied decisions by about five points.

Each column is one run; † marks a history that was not checked, and the others had no violation.

| | Limit | `visit-storm` | 250 syncs/s without a feed, 30 s† | 75/s beside 20,000 rows/s, 40 s† | 150/s beside them, 60 s |
|---|---|---|---|---|---|
| All syncs done | 8 s, their arrival | 8.1 s | | | |
| Backfill saved; reflected | 3 s | 25 s; 38 s | | | |
| A live row reflected, p99 | | | | 0.2 s | 47 s |
| CPU time per sync, with all other work | 6 ms | 39 ms | 32 ms | 107 ms | 78 ms |
| Whole sync: median; p90; p99, ms | 10 | 94; 310; 508 | 16; 30; 53 | 19; 31; 48 | 86; 1,431; 2,530 |
| Parse: median; p99, ms | | 0.2; 5 | 0.2; 2 | | 0.2; 5 |
| Plan | | 2; 25 | 1; 7.5 | | 2; 25 |
| Commit in the log | | 7.5; 25 | 3; 15 | | 5; 50 |
| Replicas' rows, with charts | | 100; 1,000 | 7.5; 50 | | 50; over 1,000 |
| Assemble | | 7.5; 1,000 | 1; 7.5 | | 10; over 1,000 |
| Render | | 2; 25 | 2; 7.5 | | 2; 25 |
| Commits per sync | 1 | 1.00 | 1.00 | 1.00 | 1.12 |
| Syncs refused at least once | 0 | 3% | 0 | 0 | 4% |
| Decisions applied | | 89.9% | 93.6% | 87.7% | 91.8% |
| Computing | | 86.5% | 60.9% | 59.5% | 87.5% |
| Sending: kernel; network interrupts | | 10.0%; 0.5% | 6.3%; 0.8% | 6.8%; 0.7% | 9.2%; 0.6% |
| Waiting for the disk | | 0.3% | 1.1% | 1.2% | 0.2% |
| Idle | | 2.7% | 30.9% | 31.8% | 2.4% |

Two further storms† were far worse, while the host withheld CPU time: medians of 309 ms and 11.3 s, and p99s of 5.3 s and 18.5 s, with 2.6% and 9.1% of the ticks stolen. The storm leaves no CPU idle, so a slower machine turns it into an overload.

**Why the slowest were slowest.** Without a feed they had more members: the p99 is 37 ms for one and 62 ms for 20. A long chart no longer matters: the medians are 12 and 12 ms for one member, and 24 and 25 ms for 20.
In the storm and at 150/s, every size has the same p99, so those syncs queued for CPUs. The queue then adds work: only 42 to 44% of the replies were built from pushed rows alone, against 97% without a queue.

**`apartFromFeed` is not usable yet.** It was 0.5 ms at 150/s and negative at 75/s. The phase with the feed alone directly follows the warm-up, and without syncs the nodes also prepare members on half of their CPUs, so it costs more than the same feed beside syncs.
The run without a feed is the better figure. Subtracting its 5 s without syncs gives 15 ms, which for a like reason is too low.

### What stands in the way

A sync takes **5.4 times the CPU time of the limit**, and a twelfth of that of 0.5.0. The nodes are busy, so each needs less to do.

| Threads, at 250 syncs/s | ms per sync | Largest parts, in shares of all Java samples |
|---|---|---|
| Apply workers | 11.7 | Evaluating rules 14%; the rest is flat. Parsing messages takes 12% over all threads. |
| The store's compactions | 4.7 | Not separated from those that follow the load |
| Extending charts | 4.1 | 13% |
| Gateway loops: TLS, HTTP and rendering | 3.4 | |
| Apply loop | 1.4 | 11% |
| Log and peer connections | 1.8 | |
| All others | 5.3 | |

The feed is the larger obstacle for `visit-capacity`. At 75 syncs/s the nodes use 8 CPUs, of which the syncs need about 2; recomputation and compactions take 1.3 each.
At 150/s the tablets' first syncs had a p99 of 136 ms, and the queue grew from there.
