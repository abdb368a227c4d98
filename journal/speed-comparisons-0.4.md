# Comparing the builds of 0.4.0

The record fixes and the redesigns had been timed only on a saturated machine. These are three alternating runs each on 32 otherwise idle AMD EPYC CPUs, with
`benchmarks/time-scenario`. Every run starts by restarting the nodes from a loaded copy. That may be why 0.3.0's backfill takes 29 s here, against 19 s in an earlier measurement.

## What the record fixes cost

The standard population: `storm`, then 1,800 syncs/s for 30 s beside 20,000 rows/s. No violation.

| | 0.3.0 | `c92b8306` |
|---|---|---|
| Storm p50, ms | 12.0, 11.2, 11.9 | 15.6, 13.1, 13.1 |
| Storm p99, ms | 53, 33, 38 | 48, 44, 39 |
| Backfill saved, s | 29.2, 27.2, 31.2 | 29.0, 25.8, 25.8 |
| p99 at 1,800/s, ms | 41, 42, 50 | 217 (the host took CPU time; 119 refused), 45, 48 |
| CPU per sync, µs | 4,241, 4,283, 4,410 | 4,454, 4,618, 4,504 |

## Changes to the sync's path

`profile` at scale 0.15 and 1,500 syncs/s for 15 s. No violation. Each row adds to the one above. The differences in total are within the drift between rounds.

| Build | CPU per sync, µs | Event loops | Virtual threads | p99, ms |
|---|---|---|---|---|
| `c92b8306` | 4,774, 4,647, 4,944 | 1,541, 1,532, 1,663 | 469, 478, 506 | 40, 33, 48 |
| `0277c5ca`, new capabilities | 4,442, 4,700, 5,106 | 1,471, 1,554, 1,673 | 472, 509, 540 | 38, 37, 39 |
| `588b106c`, fewer hand-offs | 4,405, 4,632, 4,920 | 1,451, 1,520, 1,600 | 466, 492, 513 | 37, 32, 36 |
| `6b250969`, pushed versions | 4,710, 4,985, 4,955 | 1,713, 1,786, 1,769 | 274, 285, 279 | 66, 37, 35 |
| `bd19dc2a`, partial parsing | 4,518, 4,979, 4,856 | 1,632, 1,769, 1,758 | 253, 281, 280 | 37, 39, 84 |

## The feed, background scheduling and the collector

`storm` on the standard population. `a6562568` adds the [claims row](claims-row.md), [scheduling](background-scheduling.md), larger caches and the event feed; these were not separated.
Only its first G1 run was checked, with no violation.

| | `0de9944a` | `a6562568` | The same with ZGC |
|---|---|---|---|
| p50, ms | 12.5, 13.0, 12.8 | 9.8, 9.9, 9.9 | 13.3, 12.0, 11.9 |
| p99, ms | 42, 40, 37 | 34, 46, 38 | 63, 46, 41 |
| Backfill saved, s | 24.7, 28.8, 28.0 | 26.5, 24.6, 25.1 | 30.6, 32.3, 26.0 |
| Backfill reflected, s | 35.5, 40.2, 39.1 | 38.8, 34.4, 34.2 | 42.2, 43.4, 38.2 |
| CPU per sync with the backfill, ms | 37.4, 37.7, 37.8 | 35.2, 34.0, 34.9 | 36.2, 34.0, 35.2 |
| Of that, planning batches | 8.5, 8.4, 8.7 | 2.2, 1.9, 2.2 | 2.0, 1.9, 2.2 |
| Mean pause, ms | 9.5, 10.1, 10.1 | 9.4, 9.2, 9.4 | Under 0.02 |

The median fell by a fifth, and the p99 did not move. ZGC removes the pauses and is slower at both, so G1 stays.

Planning saved 6.4 ms per sync, but over half of that went elsewhere. Merging takes 3.2 to 4.7 ms instead of 1.7 to 2.3, and the event feed's thread
(`outbound`) takes 1.5 to 1.7 with no consumer. `cache-loader` took 1.3 to 2.1 in six of the nine runs, and was not among 0.3.0's eleven busiest thread groups.

## All changes against 0.3.0

The standard population at 1,800 syncs/s for 30 s beside 20,000 rows/s, directly after a restart. Each build used its own simulator. Only the third runs were checked, with no violation.

| | 0.3.0 | `a7d48c24` | With charts, one run |
|---|---|---|---|
| Syncs served per second | 1,799 | 1,799 | 776 |
| p99, ms | 70, 49, 73 | 165, 82, 82 | 40,953 |
| Refused | 0, 0, 48 | 1,055, 0, 90 | 48,402 |
| CPU per sync, µs | 4,991, 4,669, 4,596 | 5,777, 5,483, 5,356 | 15,316 |

A sync costs 17% more than in 0.3.0; the event feed's thread takes 293 µs. With charts the cluster is overloaded: 99% of the replies leave the cached path, against under 2% without.

## After the second set of changes

`a5388061` against 0.3.0, in three alternating runs of `benchmarks/time-scenario` without charts. Only the last run of `a5388061` was checked, with no violation.

| Figure | 0.3.0 | 0.4.0 | Goal |
|---|---|---|---|
| `storm`: median, ms | 11.7, 12.4, 12.9 | 10.0, 9.7, 10.7 | |
| `storm`: p99, ms | 37, 37, 39 | 32, 36, 37 | 10 |
| Its backfill saved, s | 23.5, 25.2, 26.9 | 17.9, 15.5, 19.6 | 10 |
| Its backfill reflected, s | 31.8, 34.3, 36.8 | 25.0, 23.6, 27.6 | 20 |
| 1,800 syncs/s: p99, ms | 38, 42, 42 | 36, 43, 38 | |
| 1,800 syncs/s: CPU per sync, ms | 3.9, 4.1, 4.3 | 4.4, 4.8, 4.5 | |

The storm's median fell by 19% and its backfill's time by 29%. The ranges of its p99 overlap.
A sync at 1,800/s still costs 12% more, mostly in the feed's share. These are the medians, in µs per sync:

| Thread group | 0.3.0 | `a5388061` |
|---|---|---|
| Event loops | 1,512 | 1,591 |
| Apply loops | 509 | 465 |
| Merges | 278 | 376 |
| Bulk apply | 250 | 320 |
| Recomputation | About 125 | 199 |
| Virtual threads | 283 | 178 |
| Total | 4,061 | 4,530 |

## The first six-minute run

`9480b5c2` with `benchmarks/compare-postgres --clients java --scenarios capacity`, one run of each side.

- The ledger held a fixed 2,100 syncs/s beside 20,000 rows/s: p50 28 ms, p99 63 ms, worst 218 ms, 134 refusals, no violation. The waits did not drift.
  A sync cost 4,145 µs, which is 8.7 of the 12 cores. Its commit took 15.9 ms on average, and there were 400 collection pauses of 12 ms.
- PostgreSQL served 1,246 syncs/s for six minutes on 16 connections, with no feed and no latency limit (`--set storm:syncs.seconds=360 --peer-option=--capacity-connections=16`). Its 5 s probe gave 1,418.

A checked ledger run takes 607 s and the peer's 518 s, so three of each and the load do not fit into an hour. The final comparison therefore keeps the
command's default, the peer's best 20 s, which favors the peer.

## `enterprise`

`ca0709d3`, one run, two minutes after a restart, beside a continuous archive in a local directory. **The history has no valid check**: the script had stopped the nodes that the checker reads.

| | Measured | Goal |
|---|---|---|
| 30,000 syncs: p50, p99, worst, ms | 16, 62, 177; 22 refusals | p99 50 |
| 15M rows saved, reflected, s | 123 (122,000 rows/s), 188 | 50,000 rows/s |
| Stale packages | 0 of 600,000 | 1% |
| One node's stores before, after, MiB | 8,626, 10,208 | |

The reply cache served 0.02% of its lookups and the version cache 43%, so assembling a reply took 9.8 ms on average, against 1.2 ms in `storm`.

The archive had no complete checkpoint after ten minutes, and so could not be restored. It had uploaded 1,495 MiB in the first two. `0ad0d714` raises its rate; this run was not repeated.

## Single runs of `d9ea172a`

The fault scenarios ran with `--set scale=0.2 --set search.capacity=1800`, which is 1,080 syncs/s, and had no violation.

| Scenario | Worst wait, s | Goal, s | Ready after, s |
|---|---|---|---|
| `failover`, plain client | 5.5; 1.9 after the node's return | 3.5 | 19.7 |
| `degraded`: delay, packet loss, low bandwidth | 1.9, 4.8, 3.7 | 3 | |
| `restart` of all nodes | 42.0; the backlog lasted until the load ended | Backlog gone in 30 | 12.6 |

These ran on the standard population with one event consumer, unchecked:

| Load | Served per second | p50, p99, ms | CPU per sync, µs | Reply cache hits | Event delay p99, s |
|---|---|---|---|---|---|
| 300/s, every chart, no feed | 300 | 6.3, 16 | 13,765 | 99.97% | 0.3 |
| 1,800/s for 30 s, every chart | 1,799 | 25, 197 | 5,671 | 96% | 27 |
| The same, only changed charts and versions | 1,440 | 3,301, 7,542 | 7,645 | 57% | 31 |

`benchmarks/time-matching --seed 39 --steps roster,feed` enrolled 2.4M members in 80 s and matched a million patients in 164 s, against 110 s and 335 s at `923f83e7`.

## The final comparison with PostgreSQL

`e3203bbe`, three alternating runs on 32 AMD EPYC CPUs: `benchmarks/compare-postgres --clients java --set capacity:search.enabled=false --set capacity:syncs.perSecond=RATE`.
Every ledger history was checked, with no violation and no stale package. The host took 216, 16 and 250 CPU-seconds from the ledger's runs, and at most 1.3 from the peer's.

| | Ledger | PostgreSQL |
|---|---|---|
| Storm p50, ms | 11.6, 11.6, 11.5 | 9.3, 6.3, 9.3 |
| Storm p99, ms | 41.5, 36.9, **37.9** | **23.9**, 17.0, 25.2 |
| Its backfill saved, s | 25.2, 18.6, **21.4** | **19.7**, 14.8, 20.2 |
| Its backfill reflected, s | 34.6, 26.7, **30.4** | |
| Backfill alone, thousand rows/s | **225**, 270, 192 | **261**, 265, 220 |
| Bytes per fact | 45.9 in each | 127.4 in each |
| Syncs/s | **No result** | **1,612**, 1,623, 1,322, for 20 s |

**No run established the ledger's capacity.** The first offered 2,300 syncs/s for six minutes after the storm and the backfill. It served them all, but at p50 41 ms and p99 240 ms,
with 1,552 refusals, so that rate did not hold. The other two were to offer 2,150, and offered 300 (p99 14 ms): the command took the storm's sustained rate for the previous
capacity, and let it replace the given rate. The trial had run `capacity` alone, and so missed that defect. 0.3.0 did not fit into this series.

## Single runs of `e238c1f8`

| Run | Result |
|---|---|
| `capacity` at 2,100/s for six minutes, after a restart, with no storm before it | Held: p50 27 ms, p99 59 ms, 143 refusals, 4,074 µs per sync, no violation |
| Incremental syncs with charts and one consumer at 1,800/s, after `d954153c`; not checked | Still overloaded: 1,637 served a second, p99 5.0 s, 69% of replies without a read |
| `restart` of all nodes, after `ca8e3465` reverted the closing of connections | Worst wait 16.7 s instead of 42; normal after 36 s; no violation |
