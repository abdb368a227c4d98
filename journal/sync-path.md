# The sync path

## Problem

At the `baseline` tag, three 4-core nodes could not hold 1,200 full syncs/s, and having once fallen
behind they did not recover: offered 450 syncs/s on top of the earlier backlog, they completed 320 with
5.5 attempts per sync.

Unless stated otherwise, figures come from three virtual machines pinned to 4 AMD EPYC vCPUs each, with
a 3 ms round trip and the standard population, no feeds, and CPU profiles of one node over 7 to 14 s
(async-profiler). They are single runs, and the machines differed by up to 1.7 times among themselves.
A change's own gain is therefore given as its share of the profile before and after.

## What we guessed wrong

The first roofline was 3.5 ms of CPU per sync, from microbenchmarks with warm caches. The first profile
under load showed about 11 ms, and 19 ms at a low rate. Computation was not the gap: signing cost 0.8 to
1.3 ms, as predicted. Memory latency was. With 64 stores and 200,000 members in play, nothing is in a CPU
cache, and each miss pays for nested page tables: a memtable insert took 6 to 10 µs and a point read 15 to
25 µs, against 1.4 and 5.8 µs in the microbenchmarks. What helped was touching less memory.

## Changes

| Change | Evidence | Own effect |
|---|---|---|
| Cache bytes in large arrays (`ByteCache`), not parsed messages in Caffeine | Young pauses of 78 to 234 ms; collection was 12% of CPU | Pauses of 6 to 12 ms below saturation and about 20 ms at it; collection 2 to 3%. A 10 ms pause target went in with it and was not measured apart. |
| Decide each citation once, and leave actions as opaque columns | Replicas parsed and wrote 200 actions per sync; parsing slices was 11% of apply | 5% of apply at most (no longer visible). Only a conflict unpacks the actions. |
| Read only versions that the gateway has not rendered | Reading and rendering versions were 6.1% of CPU; the old caches held less than a sixth of the 480,000 versions in use | 1.4%, the cache lookups |
| Buffer small puts in Java and write them in sorted batches | A sync is one put in each of 25 stores, plus the applied index: 10.7% of CPU, and 2.1% to read the events back | 3.4 to 5.1%, and 0.9 to 1.3% |
| Cache stored members | 2.5% for 20 names and birth dates | 0.6% |
| Cache each sync's event under its own key | Finding a cited package that was no longer the latest event: 3.2 to 5.6% | Under 1.3% in later profiles, which had other traffic |
| Escape payloads with a table and no branch | 0.26 of the signing time | 0.16 of it |
| TLS without finalizers or certificate compression | Compression was 1.0% of CPU, an eighth of the handshake | Gone from the profile |
| Transparent huge pages for the heap and for `malloc` | A dependent random access over 1 GiB took 468 ns | 283 ns; not measured apart on a cluster. `glibc.malloc.hugetlb=1` alone reached almost none of the allocator's memory; with a 64 MiB `top_pad`, 95% of the process. |

Together, without the last cache and `malloc`'s huge pages: 1,120 to 1,250 syncs/s at saturation, against
about 950 after the first three changes and the escaping.

## Roofline

CPU per full sync over the whole cluster, from the profile at about 1,120 syncs/s (10.3 ms a sync).

| Step | Measured, ms | Floor, ms | What sets the floor |
|---|---|---|---|
| 20 signatures | 0.9 | 0.8 | SHA-512 twice over 165 KB |
| TLS and sockets | 1.2 | 0.5 | One hybrid handshake; the measured figure includes refused attempts |
| Compression | 0.3 | 0.3 | zstd level 1 |
| Parsing, planning, reading back, rendering | 2.3 | 0.8 | Estimate: 200 KB of JSON |
| Apply, three replicas | 2.3 | 0.7 | Estimate: 75 member updates of about 30 misses at 283 ns |
| Flush and compaction, three replicas | 1.6 | 0.4 | Estimate: each event compressed once |
| Log, collection, compilation, other | 1.7 | 0.6 | Estimate |
| **Total** | **10.3** | **4.1** | |

The floor is about 2,900 syncs/s on 12 of these vCPUs, before any feed, so three times the peer's 1,208 is
out of reach with a signature per package. The code is 2.5 times above that floor, and the excess is spread
thin: outside compaction no single step had more than 9% of the profile.

## The storm's tail

These runs were on one 32-vCPU machine over loopback, nodes pinned to 4 vCPUs each, with 900,000 members
and 22M facts, while other work ran on 6 of its vCPUs. One run each, unchecked. The last column is the
backfill's rate.

| Configuration | p50, ms | p99, ms | Rows/s |
|---|---|---|---|
| No backfill | 12 | 30 | |
| Backfill, limited only by the majority's reported lag | 73 | 640 | 131,000 |
| Each batch waits until the local replicas have applied the last | 41 | 457 | 126,000 |
| The same, with a committed heap and no class unloading | 38 | 188 | 127,000 |

A batch is acknowledged at commit, so the backfill ran ahead until replicas lagged by 10 to 100 ms, and
every sync waited in the same queues. The remaining spikes were collections of 50 to 150 ms while the heap
grew; fsync was innocent (p99 3 ms). Moving compaction from nice 19 to `SCHED_IDLE` by hand, on and off
within a run, lowered the median by about a fifth; that is near the noise and was not built. The first two
runs showed waits of seconds because the load generator had been confined to two CPUs by mistake.

At this point the p99 was 84 ms with the nodes over 90% busy, and we concluded that only less CPU per sync
could lower it. That was wrong: the nodes are still 90% busy, and the next section cut it to a third.

## Priorities

`/proc/PID/task/*/schedstat` showed that the apply threads and the virtual threads' carriers spent longer on
the run queue (1.4 and 1.3 s per second) than running (0.8 and 0.7). A sync passes through about 14 threads,
and at each it can wait for the rest of another thread's 3 ms slice. A niced thread keeps its slice; a
`SCHED_IDLE` thread loses it at once. So the design changed: everything that a sync does not need moved to such
threads, and work that it does need left the replicas' queues.

Standard `storm`, on a 32-vCPU machine that ran nothing else, unchecked, one run a row. *New* nodes had run for
about a minute; *warm* ones had served a storm before.

| Configuration | Nodes | p50 / p99, ms | Backfill saved, s |
|---|---|---|---|
| Before (`7261d92`; median of three, another machine of that kind) | New | 26 / 84 | 21.9 |
| [Write ring](storage-layout.md#the-write-ring), [memos in syncs](recomputation.md#idle-priority-and-memos-in-syncs), gateway affinity; idle drain, compaction and evaluation | New | 25 / 86 | 20.3 |
| | Warm | 19 / 52 | 15.2 |
| And short time slices for the log's threads | Warm | 19 / 51 | 15.9 |
| And idle backfill threads and flushes | Warm | 15 / 36 | 20.6 |
| And Shenandoah | New; warm | 13 / 47; 14 / 31 | 20.8; 20.7 |
| And `CompileThresholdScaling=0.25`, `InlineSmallCode=1000` | New; warm | 12 / 33; 12 / 27 | 20.6; 19.8 |
| The same without slices, idle backfill threads and idle flushes | Warm | 17 / 56 | 15.2 |

The first step gained nothing on new nodes, because compilation took the CPU that it freed. Part of the idle
backfill's gain is that the backfill slows to what the syncs leave.

A second series had the backfill's decoding on idle threads in the product, and [feed rows beside the
warm-up](../docs/simulator.md#method). It used short slices and idle flushes, set from outside, unless stated.

| Variant, on new nodes | p50 / p99, ms | Verdict |
|---|---|---|
| Shenandoah | 12.0 / 33 | Not kept. We had credited it with the compiler settings' gain. On a 3 GiB heap under overload it took 15% of the CPU, against 3% for G1. Commit `6c4a7fb`. |
| G1 | 11.6 / 30 | Kept |
| ZGC | 11.8 / 33 | No gain |
| Default slices and flush priority (two runs) | 13.4 / 49; 13.3 / 36 | Kept. On warm nodes the four combinations gave 34 to 43 ms in no order, and slices need a recent kernel and thread names. |
| Two apply threads instead of four | 11.0 / 33 | Within the noise |
| The log holds appends from 2 uncommitted entries, not 8 | 13.3 / 34 | No gain |
| No compact object headers | 11.2 / 28 | Within the noise |
| No uncommon traps (`PerMethodTrapLimit=0`; first series) | 13.2 / 33 | No gain, and apply took 15% more CPU |
| A young generation of 30% (on a busy machine) | | Pauses became a fifth as frequent but took 20 to 30 ms, because 120 MB survived each |

Smaller changes, as shares of one node's profile in `storm`:

| Change | Before | After |
|---|---|---|
| A device prefers one gateway, which then has its versions rendered: reading and rendering packages | 5.3% | 1.1% |
| The event cache holds one entry per member, without actions: reading the latest event | 1.4% | 1.0% |
| The load generator decodes replies after the timed part: its own lateness at p99, on 6 busy CPUs | 754 ms | 5 ms |

The last row also had a smaller worker heap. Cached events gained less than expected, and writing one rose from 1.2 to 1.5%.

What is left in a warm storm, at the median and the 99th percentile of each step, in ms:

| Parse | Plan, with memos | Commit | Apply and read back | Render, sign, compress | Handler | TLS, transfer and the generator |
|---|---|---|---|---|---|---|
| 0.5 / 1.8 | 1.2 / 5.8 | 2.7 / 8.5 | 1.2 / 6.3 | 2.4 / 7.0 | 9.0 / 22 | About 5 at the median |

The first second of a storm is the worst, at 45 to 65 ms: 32 uploads start at once, and code that meets new
branches is compiled again. The generator's own lateness, 3 to 4 ms at p99, is part of every figure. A tenth of
PostgreSQL's p99 would be below the cost of the signatures, one TLS handshake and one commit.

## Overload fed itself

A refused tablet tried the other two nodes at once, and a sync that queued for more than 400 ms was
hedged, which repeats nearly all of its work. At 950 syncs/s served, the cluster was refusing 5,100
connections/s, each after a TLS handshake. Now a full queue answers 429, which delays every node, with a
`Retry-After` that grows to 5 s; a sync queues for at most 0.5 s; and tablets hedge after 900 ms. Offered
1,200 syncs/s, the cluster then refused 160 to 250 attempts/s. The price is that a paused gateway costs a
tablet 0.9 s instead of 0.4 s.

## G1 against ZGC at saturation

Offered 1,200 syncs/s with a 6 GiB heap, G1 served 1,120 and 1,250 in two samples and ZGC 940. ZGC's heap
got no huge pages, since it is shared memory, which the kernel's default excludes.

## Considered and not built

- **A cache of caseloads** would save 1.6%, and only in a benchmark: a real tablet syncs once a storm.
- **Renewals in place of unchanged packages.** A full sync's own actions change all of its packages.
- **Prefetching before apply.** It moves the misses to another thread, and the cores are the limit.
- **Events keyed by time, with back-pointers**, would make inserts sequential, at about 5% now, but as-of
  reads of a busy member would walk a long chain.
- **Signing on several threads** would save about 0.75 ms of a wait, and add hand-offs, which set the p99.
- **An ahead-of-time cache** of classes and profiles is the next step for new nodes. It needs a training run in
  every build.
- **Classical key exchange only** would save about 1%; we kept the post-quantum hybrid.
- **Hashing 20 payloads in parallel lanes** would cut signing several times over, but needs our own
  Ed25519.
