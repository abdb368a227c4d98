# Where a sync's CPU time goes

## Problem

After the [redesigns](sync-redesigns.md), a sync cost 5.5 ms of CPU at 1,800 syncs/s beside 20,000 rows/s, against 4.7 in 0.3.0. Three times PostgreSQL's rate needs about 2.7.
Most of those changes had been smaller than the drift between two runs, so their own gains were unknown.

## Method

Three nodes with 1 GiB heaps and the generator share 4 virtual CPUs of a busy Xeon machine, which has no hardware counters. Scenario `profile` runs at scale 0.06, with 220 to 320 syncs/s and 11 rows per sync,
after 60 to 110 s of warm-up. Each figure is one run, and runs in which the host stalled the nodes were repeated. Three things make that comparable:

- **Rounds of 50 ms and flushes every 40 s**, in a private build. A round and a file then hold as much as at five times the rate. Without this, the log took 1,290 µs per sync instead of 420.
  At first we forgot that a store which has not flushed for 30 s merges eagerly, which doubled the merges.
- **A different build or option on each node**, where all write the same rows. Equal nodes differ by under 2% in their event loops and apply loops, whereas two runs differ by up to 50%.
- **Figures from different runs are scaled** so that the TLS handshake, which no change touches, takes 350 µs. That is about its cost on the benchmark machine.

## Cost beside floor

One async-profiler profile of 25 s per build, at 280 syncs/s, scaled. The later build also has other changes, such as the pacing of the event feed's thread.
Floors are for warm caches on an idle core, from microbenchmarks and a prototype.

| Step, µs per sync | `88ab51e7` | `7125da5a` | Floor |
|---|---|---|---|
| TLS handshake | 350 | 350 | 210 to 255 |
| Sockets, TLS records and HTTP | 369 | 410 | 90 |
| zstd, both ways | 147 | 170 | 95 |
| Sign | 35 | 33 | 24 |
| Parse; plan; assemble; render | 67; 124; 205; 89 | 61; 122; 219; 87 | 95 together |
| Log, three voters | 402 | 419 | 100 to 250, estimated |
| Apply loops: route; parse; decide; conflicts; commit | 61; 64; 212; 78; 78 | 66; 58; 181; 16; 73 | |
| Drain; flush, with the feed's facts | 233; 205 | 193; 179 | 220 with the row above, without the feed |
| The feed's 11 rows: ingest, apply, recompute | 610 | 612 | 345 |
| The event feed's thread; the review index | 628; 58 | 154; 53 | |
| Compilers; collector | 331; 189 | 380; 195 | |
| Periodic tasks and the profiler; under a fifth of this at 1,800/s | 534 | 550 | |
| **Total** | **5,078** | **4,597** | **1,180 to 1,375** |

No merge fell into either profile; over a longer time they add about 400. The host was much slower in the first run, and the scaling is coarse: zstd's work did not change, yet its row rose by 16%.
Scaled by the generator's CPU time instead, the total fell by 19%, not 9%.

## Changes

| Change | Own gain, µs per sync | Evidence |
|---|---|---|
| An index key only for the first of a member's consecutive uploads (`ca8f3f0c`) | About 60 | Commit 93 to 74, drain 224 to 180. Both rows also have the next change's smaller values. Flushes and merges were too noisy to show a gain. |
| Conflicts stored as the event's verdicts and packed actions (`c121f839`) | 67 | Conflicts 82 to 15; the review index, which now unpacks them, 54 to 53 |
| Fewer scans in revalidation (`519d11ea`) | About 15 | Apply loop 161 on one node, against 156 and 155 |
| Fewer fields parsed at the gateway (`f1dfd959`) | Under 20 | Event loops 554 and 548, against 545: within the noise |
| Forced inlining of the readers, writers and spans | 20 to 30 | Apply loop 200 against 207 and 210; with two more classes, 174 against 183 and 187. Event loops gained 0 and 3%. |
| Digests in an array; one parse of a caseload and of equal control parts | Under 30 | Apply loop 108 and 107 against 112, event loops 389 and 384 against 395. |

Together the apply loops fell by a fifth to a quarter, and the event loops by no amount that two runs can show. The own gains add up to about 200 µs, 4% of a sync. The history checker found no violation in a run with the first four changes.

The index had a key per member and upload, 25 of a sync's 65 keys. A key per week would have saved more, but a page would then read a week of an online tablet's events.
Runs keep a page's reads exact. They save a key only where a member's uploads follow each other, as in `capacity` or during a connected visit; a morning's download between two uploads ends the run.

## On the benchmark machine

`ba59c231` has the first four changes. The standard population at 1,800 syncs/s after 60 s of warm-up, one unchecked run on a noisy host: p50 20 ms, p99 53 ms.

| Threads | µs per sync |
|---|---|
| Event loops | 1,567 |
| Merges, among them some that the load had deferred | 1,139 |
| Apply loops | 445 |
| The feed: virtual threads, bulk apply and recomputation | 663 |
| Log and connections between nodes | 452 |
| Drain and flush | 372 |
| Other | 451 |
| **Total** | **5,089** |

The apply loops had taken 585 to 750. The total is below the earlier 5.5 ms, and above 0.3.0's 4.7; both of those had a shorter warm-up. **The goal of 2.7 is missed.**

## The earlier designs, alone

| Design | Result on the cluster |
|---|---|
| Recent rows (`6b250969`), switched off on one follower | Event loops, virtual threads and apply took 1,043 without them and 1,027 with them, while the compiler was still busy. They cost no CPU time, so they stay; the earlier rise of 1 to 8% was probably drift. Their gain in a storm is still unmeasured. |
| Heads of fixed layout (`bc292cca`), on one node | Apply loop 182 against 185 and 186; event loops 510 against 519 and 521. No gain. That commit needs `FlatState.findLastDecisionTime` back to compile. |
| A record per sync (`50ec9286`), on all nodes | Total 5,234 against 5,083; apply loops 596 against 553; drain, flush and merge 1,036 against 1,044. No gain. On one node alone, the scrubber replaced its replicas. |

## Designs 2, 3, 4 and 8 alone

A private build switches off one design at a time. Two single nodes, one with and one without it, ran together on 4 busy CPUs at a tenth of the population; each pair ran once.
Their phases did not coincide and their p50 differed by up to 12 times, so **these runs say nothing about waits**.

| Design | Measure | Off | On |
|---|---|---|---|
| 2. Staggered, paced merges | Cores that merges took in the busiest 5 s of four minutes, at 8,000 rows/s | 0.60 | 0.27 |
| | Their mean | 0.067 | 0.055 |
| 3. Background priorities | Only [one node's waits](storm-tail.md#priorities) with different priorities, and [a cluster's](storm-tail.md#result) without idle threads | p50 14.8 ms | 9.7 to 10.6 |
| 4. Recent rows | Replies that read a store, beside 16,000 claims rows/s | 80% | 0.3% |
| | Virtual threads and event loops, µs per sync | 4,313 | 3,990 |
| 8. The filter of merged ids | The backfill's threads at normal priority, µs per row | 14.1 | 9.1 |

Design 8's other steps are in [claims-row.md](claims-row.md#changes). The cluster's figure for design 3 includes other changes.

## The 12% against 0.3.0

In a 30 s hold that followed a storm, `a5388061` took 4,530 µs per sync and 0.3.0 took 4,061. We expected new work per row, and compared profiles of one node at 300 syncs/s and 15,000 rows/s, one run each:

| Threads, µs per sync | 0.3.0 | `9480b5c2` | Cause |
|---|---|---|---|
| Event loops and virtual threads | 2,690 | 2,190 | Assembly moved to the event loops; claims no longer read their members |
| Apply loop, bulk apply and workers | 539 | 488 | |
| Recomputation | 546 | 608 | Parsing and rules are within 5%; three quarters of the rise is in reads of the store |
| Merges | 403 | 537 | Which merges fell into 25 s |
| Drain and flush | 303 | 307 | |
| The event feed's maintenance | 0 | 57 | New |
| **Total** | **5,487** | **5,171** | |

**That guess was wrong at this scale**, and the standard population was not profiled. The cluster's differences have these likely causes:

- 0.3.0 merged during the storm. Later builds defer those merges, so the hold pays for them, and reads search more runs until then. A hold of six minutes without a storm took 4,145 µs at 2,100/s.
- A storm's CPU time covers only its 20 s of syncs. Reflection now ends after 25 s instead of 34, so more of the same recomputation and apply falls into them.
- Drains ran on threads named `store-idle` before.

The profiles did show two faults in merging:

| Change | Fault | Own gain |
|---|---|---|
| A store's first merge includes its oldest run (`9a32a11e`) | Without a last level, RocksDB gave level 0 the last level's options. LZ4 then ran in its slow mode and loaded a dictionary for each block. | That took 115 of 537 µs, and 231 of 403 in 0.3.0, and is gone from the profile. Stores that have a last level gain nothing. |
| Due merges may take half of a thread (`7c53d70b`) | [A quarter was too little](background-scheduling.md#measurements) | 941 table files instead of 1,464 after 150 s. Recomputation fell by 3%, which is within the noise. |

TLS was examined again without a gain. The method excludes resumption, the signature is already ECDSA, and [the other providers](gateway.md#a-second-pass-the-goal-of-07-ms-is-missed) are slower or have no build for a Java server.

## Tried without a change of code

| Option, on one node beside the default | Event loops | Apply loop | Decision |
|---|---|---|---|
| The JVM's default inlining limits | −3% | −5% | Not kept: the compiler takes 30% more, which [restarts](restart.md) pay for |
| Compact object headers and wider type profiles | +1% | +1% | Not kept |
| One event loop instead of four | −6% | | Not kept |
| One loop that polls every 25 ms, as it would every 5 ms at five times the rate | −11% | | Not kept: up to three more waits per sync, and one loop is too few for JSON |

We had guessed that steps cost twice their floor because each starts with cold caches, and that running several syncs' steps back to back would recover most of that. It recovered a tenth of the handshake.
The rest is probably the other hardware thread of each core.

## Other clients

Scaled as above. Signing is more expensive on this machine than on the benchmark machine.

| Client or population | Event loops, µs | Largest steps |
|---|---|---|
| Compact, every version | 1,400 | |
| The same on kept-alive connections (`syncs.keepsConnections`) | 830 | Scaled by the apply loops, since it has no handshake |
| Incremental, without held versions | 1,370 | |
| Varied population | 1,620 | zstd 226; 72 more, and 85 on the apply loops, because an entry with notes is compressed |
| Plain JSON | 3,040 | 20 signatures 950; parsing 384; rendering 340; zstd 247 |

The JSON reader copied and scanned each body for escaped surrogates, which took 40 µs. It now searches for an escape first; that gain was not measured.

## The rest of the gap

No Java method takes more than 25 µs of a sync, and fixed heads, forced inlining and batching each moved their step by a tenth at most. What remains above the floor:

| Part | µs above the floor | What would remove it |
|---|---|---|
| TLS, sockets and zstd | 500 | A TLS library with vectorized ML-KEM, or our own in place of Netty's handlers. Kept-alive connections save about 570, but change the method. |
| Parse, plan, assemble and render | 390 | A second path from request bytes to reply bytes for the compact form, beside the one that all forms share |
| Apply and storage on three replicas, with merges | 950 | Fewer, larger stores: a sync touches 21 of them, and a live batch of the feed 60. Eight partitions saved 3 to 14% in all, but limit a cluster to few nodes. |
| The log | 250 | One Raft entry per round instead of per sync |
| The feed | 270 | Larger slices, by the same means as apply |

Three times PostgreSQL needs nearly all of these together.
