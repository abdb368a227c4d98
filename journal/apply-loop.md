# One apply loop, flat heads and pushed rows

## Problem

At `886f9c5` a sync cost 8 to 9 ms of CPU, and about 11.6 with its share of a 20,000 rows/s feed. Each of its 25 slices was a task for a
thread pool, was parsed into messages and serialized again, and was read back by the gateway. A prototype without facts, rules or failure
handling had reached 1.9 ms. The goal was 2.2 ms. We reached 6.2 with the feed.

## Design choices

| Question | Chosen | Rejected |
|---|---|---|
| What is a head? | The latest event's own bytes, revalidated in serialized form. Stored rows and digests stay as released, which `RecordedLogTest` checks. | A fixed record off the heap: a second format to keep equal, and the collector does not trace large byte arrays anyway. Not built. |
| How does a sync pass a backfill, if commits are ordered? | It is decided and published at once; its writes wait in the queue. | Commits out of order, which break the digest and the flushed position. |
| Who pushes rows? | The replicas that the entry names. Missing rows are read, so a push may be lost. | All three: triple the messages. |
| Memos in syncs | Removed: they would evaluate on an event loop. | The price is that three replicas evaluate a pending member. That took 1.3 cores until read sets and prompt recomputation. |
| Whether a memo is current | Stored rows decide; the table of change times only saves reads. | The table alone, with which a restarted replica decided differently. |
| Heads after a restart | Read again from the events. | A checkpoint. This was a wrong guess: these reads are 57% of [replay](restart.md). |

## Measurements

The loop, flat revalidation, pushed rows and the catalog's caches went in together (`1635fd1`), and the machine was too busy to separate
them, directly serialized slices (`05ce781`) or replacing heads in place (`7cda9d9`). **Their own gains are unknown.** By thread group, in the
alternating runs of [Performance](../docs/performance.md#cpu-per-sync), which have different rates, in µs per sync:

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

## Not tried

- Touching all heads and versions of a round first: about 3% of the profile.
- [One record per sync](history-layout.md): about 0.35 ms.
- Smaller events. A sync writes 15.6 KB, mostly repeated ids and unchanged state.
- Rendering from the pushed bytes, without parsing them into messages, and pushing new versions with the rows.
- Longer commit rounds under load, so that each stage runs warm.
- A seeded simulation of digest disputes and of the supervisor. It covers crashes, copies and slow workers.
