# Background recomputation

## Problem

At `baseline`, a storm cost about 240 CPU-s per node, much of it recomputation: about 120 µs per cold
member, on every replica and on the apply threads, ahead of queued syncs. A load evaluated a member
again after each batch that touched it.

## Options

| | Every replica evaluates | One replica evaluates and logs a memo |
|---|---|---|
| Commit | `582f0d7` | `aaf6f18` |
| Reads and rules | Three times, in apply | Once, on the driver's thread |
| Log | A member id | The new state and versions, or only the conditions when nothing changed |
| A replica with damaged but readable data | Diverges alone, and the digest audit finds it | As driver, can spread a wrong result to the others |

Both were measured at half scale: three nodes of 2 cores and 2 cores of load on one 8-core VM, with 1.2M
members, 15M facts, 150 syncs/s and a 1.5M-row backfill. Each column is one run on its own VM, and CPU
is per node. The memo build also has the write buffer of `1614eb5`, and `aaf6f18` has opaque fact blocks
too, so only the activation, which ingests nothing, comes close to isolating this change.

| | Every replica | Memo, before opaque blocks | Memo, `aaf6f18` |
|---|---|---|---|
| Rule activation: time | 161 s | 103 s | |
| Rule activation: CPU of apply + driver | 176 + 31 s | 21 + 65 s | |
| Rule activation: all CPU | 265 s | 128 s | |
| Load, until nothing is pending | 368 s | 366 s | 269 s |
| Storm: CPU | 131 s | 130 s | 79 s |
| Storm: backfill saved, reflected | 43 s, 68 s | 49 s, 73 s | 30 s, 44 s |
| Storm: sync p50, p99 | 281 ms, 1,026 ms | 1,261 ms, 17,352 ms | 256 ms, 850 ms |
| 10,000 live rows/s beside the syncs: CPU | 53 s | | 34 s |
| The same: median time until a row is reflected | 6.1 s | | 0.24 s |

The middle storm refused 32% of its syncs. Its load generator needed 45% more CPU for the same
requests, which suggests a slow host, but the run was not repeated. Every storm saturated its cores, so
none shows the 25 ms goal; in the live runs the generator itself lagged by seconds. The checker found no
violation in the runs of `aaf6f18`; the others were not checked.

The memo was chosen because it halves the CPU of an activation and cuts that of the apply threads by
88%.

## Validating a memo

- **A fact time in the pending mark** was the first design. It makes validity replicated state, but
  costs a write for every fact of a pending member and cannot cover timers, rule activations or
  recoveries, which set no mark. It was not built.
- **Change times in memory** were chosen: 8,192 hashed slots per partition. They differ between
  replicas after a restart, which is safe because a current memo and a local evaluation write the same
  bytes through the same function. Stored formats and the reference model did not change.

That equality needs an exact time until which a result holds. Two cases were missing from `dueAt`: the
second assessment of a corrected version while a source is behind, and the age of a member whose birth
date is over a year ahead. In `SimulationTest` one node ignores all memos and must end with the same
rows as the others; `RareInterleavingTest` covers each condition that rejects a memo.

## Scheduling

- The next visit is looked up once, when a member becomes out of date. Before, every pending member
  was looked up again at every sort.
- Unvisited members are swept in key order, and every 2 minutes during a bulk load.
- The pending set is two primitive arrays, because object graphs had caused long pauses elsewhere.

These landed in the same commit as the memo, so their gains are not separated. The visit lookups were
then still 4.7% of a node in a storm profile, so `f2f75b6` put a Bloom filter before them; its gain was
not measured.

## Idle priority, and memos in syncs

The driver evaluates on a `SCHED_IDLE` thread ([why](sync-path.md#priorities)). Alone, that made the storm worse:
more members were still pending when their sync arrived, and all three replicas evaluated them in apply, which
rose from 5.1 to 10.8% of a node. Now the gateway evaluates a sync's pending members once, if it holds their
partition, and sends the memos with the sync.

| Share of one node's CPU in `storm`, one profile each | Driver at normal priority | Idle | Idle, with memos in syncs |
|---|---|---|---|
| Evaluation for syncs, in apply | 5.1% | 10.8% | 0.4% |
| The same, on the gateway | | | 2.7% |
| Median wait for the replicas after the commit, by node | | 4.1 to 8.8 ms | 1.1 to 1.6 ms |

A large chart also no longer holds its partition's queue. On a large cluster the gateway holds few of a sync's
partitions, so most such evaluations remain in apply there.

A machine without idle time would never recompute. After a step that took over 250 ms, the driver runs at normal
priority for as long again.

## Ruling out irrelevant changes

About two thirds of a backfill's pending marks come from corrections and retractions, which may replace a
relevant revision but rarely do. `ChartChanges` parses only the facts that arrived after the last evaluation, and
of the earlier ones only the record id. Reads of recommendations use the same test. The recommendations of a member
with 30,000 facts now take 14 ms instead of 118 to 126. Its effect on a backfill was not measured apart.

## What remains

The driver's time while it drained a backfill:

| Part | Share |
|---|---|
| Latest event (a reverse seek) | 24% |
| Chart read | 24% |
| Rules and comparison with standing versions | 17% |
| Chart parsing | 10% |
| Profile read | 8% |

The driver is one thread with one entry in flight, and was busy for 63% of the activation. It reached
12,000 members/s on three nodes, which extrapolates to 206 s for 2.4M members.

## Rejected: parsing only relevant facts

A skimmer read each fact's type, code and record id, and fully parsed only relevant facts and records
with several facts. Best times of alternating runs on synthetic charts, on a busy machine:

| Facts | Relevant | Full parse | Skimmed |
|---|---|---|---|
| 100 | 9 | 39 µs | 24 µs |
| 100 | 100 | 41 µs | 53 µs |
| 30,000 | 3,107 | 22 ms | 16 ms |
| 30,000 | 30,000 | 33 ms | 39 ms |

At best that is 4% of the driver's time, for a second parser. The rules add 2 to 13 ms for 30,000
facts, so such a chart holds its partition for 20 to 45 ms when a sync arrives before the driver's
memo does.
