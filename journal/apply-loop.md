# One apply loop, flat heads and pushed rows

## Problem

At `886f9c5` a sync cost 8 to 9 ms of CPU, and about 11.6 with its share of a 20,000 rows/s feed. Each of its 25 slices was a task for a
thread pool, was parsed into messages and serialized again, and was read back by the gateway. A prototype without facts, rules or failure
handling had reached 1.9 ms. The goal was 2.2 ms. The first build reached 6.2 with the feed, and the [last](#capacity-against-the-peer) 3.2.

## Design choices

| Question | Chosen | Rejected |
|---|---|---|
| What is a head? | The latest event's own bytes: first the released message, later a [flat form](flat-events.md). | A fixed record off the heap: a second format to keep equal, and the collector does not trace large byte arrays anyway. Not built. |
| How does a sync pass a backfill, if commits are ordered? | It is decided and published at once; its writes wait in the queue. | Commits out of order, which break the digest and the flushed position. |
| Who pushes rows? | The replicas that the entry names. Missing rows are read, so a push may be lost. | All three: triple the messages. |
| Memos in syncs | Removed: they would evaluate on an event loop. | The price is that three replicas evaluate a pending member. That took 1.3 cores until read sets and prompt recomputation. |
| Whether a memo is current | Stored rows decide; the table of change times only saves reads. | The table alone, with which a restarted replica decided differently. |
| Heads after a restart | Read again from the events. | A checkpoint. This was a wrong guess: these reads are 57% of [replay](restart.md). |

## Measurements

The loop, flat revalidation, pushed rows and the catalog's caches went in together (`1635fd1`), and the machine was too busy to separate
them, directly serialized slices (`05ce781`) or replacing heads in place (`7cda9d9`). **Their own gains are unknown.** By thread group, in
alternating runs at scale 0.15 and different rates, in µs per sync:

| | `886f9c5`, 900/s | `4ff4d1e`, 1,500/s |
|---|---|---|
| Event loops and virtual threads | 4,710 | 2,460 |
| Dispatcher or apply loop, and apply workers | 1,920 | 1,200 |

One change was measured alone (`c8c629f`; three alternating runs at 1,600/s, scale 0.15, no violation). It writes drained batches at normal
priority, drops compact object headers, compresses entries at level -1 and parses only a conflict's actions:

| | CPU, ms | p99, ms |
|---|---|---|
| Before | 7.01, 6.33, 6.35 | 187, 109, 116 |
| After | 6.35, 5.98, 6.00 | 114, 59, 103 |

Its effect on `storm` was not measured. `storm` was 37 ms for 0.1.0 on an idle machine and is 52 on a busy one; the two were not alternated.

A search for the highest rate held for 20 s, at scale 0.25, gave 804, 887 and 1,129 syncs/s for `886f9c5`, and 1,371, 1,518 and 1,518 for
`c8c629f`. **These are no results:** that build's checker had a bug that reports freshness violations for any build, and one check did not finish.
With the corrected checker, 1,500/s missed the 100 ms limit three times. On the standard population it fell behind after 100 s, for 136 s; the
cause was not isolated.

## What we guessed wrong

That the prototype's costs would carry over. Under the feed every step costs about two to seven times its budget. Only a third of a profile is
Java code, and no Java method has more than 2%. A head lookup takes over 1 µs and zstd runs at about 100 MB/s, which suggests cold caches;
no hardware counters were read to confirm that.

## Scheduling and collection

All on half of the standard population at 1,400 to 1,700 syncs/s beside the feed, while builds saturated the machine's other CPUs. JVM options
differed between the nodes of one run; scheduler settings changed every few seconds within one run. Differences under 10% are noise.

| Tried | Result | Decision |
|---|---|---|
| Two event loops instead of four | 699 against 760 µs per node | Not kept: JSON needs more than two cores |
| The parallel collector | Apply 202 against 215 µs per node | Not kept: its old collections stop the node |
| Allocation prefetch at 512 bytes; off | Apply 197; 199, against 223 on the leader | No effect |
| Slices of 0.1 ms for the log's threads | A fifth more context switches, 10% more CPU in those threads | Not kept |
| The same with the event loops at nice 5 | Under overload, half as many evaluations inside syncs | Not kept: the backlog would wait where admission cannot see it |
| `SCHED_BATCH` for loops and log | Within noise | Not kept |
| Event loops on two cores, the rest on the other two | Apply 405 to 460 against 500 to 550 µs, but cores idled under overload | Not kept |

| Young generation | Pauses at 1,400/s | In a storm |
|---|---|---|
| Sized by the 10 ms target | About 10 ms every 0.5 s | 7 to 26 ms every 0.7 s |
| The same, promoting at once | 10 ms every 0.6 s | 7 ms every second |
| 40% of the heap | 23 to 43 ms every 4 s | 19 to 40 ms every 5 s |
| **Both** (kept, with a third of the heap) | 8 to 12 ms every 4 s | 9 to 13 ms every 5 s |

## Capacity against the peer

`236c5d31`, the standard population, 30 s holds, alternating on an otherwise idle machine, no violation. The last column is how long
its CPUs waited for the host's during the whole run.

| Run | Syncs/s | Probes and holds: rate (p99, ms) | CPU, ms | Waited, s |
|---|---|---|---|---|
| Peer | 608 | | | 147 |
| Ledger | 3,131 | 1,900 (403, 42), 2,090 (43), 2,508 (59), 3,511 (132, 242), 3,010 (68), 3,260 (172, 136), 3,135 (70, 95) | 3.17 | 76 |
| Peer | 903 | | | 70 |
| Ledger | 1,654 | 1,900 (9,704, 294, 190), 1,727 (135, 100), 1,439 (61), 1,583 (56), 1,655 (37, 31) | 4.02 | 1,067 |
| Peer | 1,643 | | | 0 |
| Ledger | 2,975 | 1,900 (1,749, 45), 2,090 (47), 2,508 (63), 3,511 (134, 277), 3,010 (86), 3,260 (129, 106), 3,135 (89, 134), 2,978 (80) | 3.16 | 3 |

The medians' ratio is 3.3, but only because the host slowed two of the peer's runs; the undisturbed pair gives 1.8. Each first probe ran on nodes that were
probably still compiling. No later rate held only at its second try. Tablets now send `Connection: close`, which saves [about 44 µs](gateway.md); capacity was not measured without it.

On the development machine, otherwise idle, `8d4a94e7` kept up with 2,400/s for 6 minutes at 4.66 ms of CPU, a p50 of 65 ms and a p99 of 384.
An earlier series there is void: the machine ran out of memory, and the kernel killed a node.

That machine, when busy, had shown 5.5 ms for nearly the same code, and almost no gain over `850be8c`. It was useless for anything but shares of a profile.

## Not tried

One review row per conflicting citation instead of per action. Fixed heads, requests without messages, pushed versions and a record per sync
were [built later](sync-redesigns.md).
