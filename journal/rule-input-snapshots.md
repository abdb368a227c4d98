# Rule input snapshots, horizons and the member cache

## Problem

In 0.5.0, every finding made three replicas parse and classify the whole chart: 2.1 ms per member at 1,100 facts, and 25 ms at 12,000. Only charts above about 1,500 facts
were cached, as objects, and a restart lost them. Objects for all visited members would take 59 GB.

## Design

A replica keeps a serialized snapshot per member, as of a time, and adds the chart's later blocks. It is a cache: results must be equal with and without it, or replicas diverge.

- A record is *settled* once an evaluation has seen all of it, and it has at most one ordinary fact. No code needs the history of such a record, so the timeline omits it.
- Settled facts are stored by value set, and decoded when a rule first reads the set.
- A settled fact past the *horizon* of all of its sets is dropped, unless a standing version cites it. Twelve bytes remain for the fact count, the record filters and corrections.

## What each part gains

Thread CPU time per member and visit: open the chart, add 7 findings, and evaluate the rules that read them. These are visits 11 to 20 of the visit population, with rewrites included,
in one process on a busy 2.8 GHz Xeon; one run. The variants ran in this order for each member, so the first had the coldest CPU caches, which cost it about 45 µs in reads.

| | 1,100 facts | 12,000 facts | Decoded at 12,000 |
|---|---|---|---|
| Snapshot | 300 µs | 545 µs | 7 KB |
| The same, decoding every set | 289 | 497 | 35 KB |
| The same, without horizons | 388 | 2,536 | 202 KB |
| No snapshot | 2,089 | 24,118 | 3,700 KB |

Horizons are what makes the cost nearly independent of the length. Decoding by set gains little beside them: about 50 µs in the evaluation itself, 100 µs at 12,000 facts, and a quarter of the allocation.
It matters for sets that stay whole. What still grows is the table of record ids, 7 bytes per fact on average.

Of the 300 µs, 60 read the chart's tail, 55 read the snapshot, 105 add later blocks and rewrite, and 80 evaluate. A rewrite after 2, 6 and 12 KB of later blocks gave 293, 294 and 368 µs; it is now 4 KiB.
A tail averaged about 70 KB between compactions, so findings now check it four times as often, for about 27 KB. That gain is computed, not measured.

## Horizons

| Option | Verdict |
|---|---|
| A fixed 400 days | Wrong. `metformin-renal` reads 90 days before a result that may be 365 days old. |
| Add the windows along each expression (455 days) | Wrong too. While a source is behind, a cited result passes `within` at any age, and the rule reads 90 days before it. |
| Make the horizons part of the rules' meaning, on both paths | Not built. Replicas would agree by construction, but a mistake would change answers for good. |
| **Pass each expression's demand down to its sets, and anchor `hoursBefore` at the set's latest fact** | Independent of `within`, and shorter: 94 days before the latest eGFR. |

Outcomes were the easy part. The stored due time and read set must be equal too, which needed these exceptions:

- A search over partial dates counts its comparisons, and a dispute counts the facts that a rule reads. Such sets stay whole.
- An empty set skips a rule's other reads, so each set keeps its oldest fact.
- An ended "taking" statement made a rule test the deadlines of "not taking" statements. Engine version 6 skips that (`FACT_HORIZONS`).
- A redelivery counted as a replacement until a compaction dropped it. It now leaves no trace.

## Corrections

The first version loaded the whole chart again whenever a later block touched a settled record. Beside a feed with 15% corrections, 14% of the lookups missed, and those took half of the time in `readChart`.
Now such a record is reopened: its revisions are found by a scan of the encoded segments since its first arrival. If it was a set's latest or only fact, the chart is still loaded. The hit share became 0.9999, in a smaller and warmer run.

The next largest cost was the rewrite, 6.5 to 8.8% of all samples, because it decoded and encoded every fact. It now appends, and looks for expired facts only after a growth by a quarter.

## The cache store

| Question | Choice | Rejected |
|---|---|---|
| Eviction | RocksDB's FIFO compaction, which writes each byte once | LRU needs a write per read. A member in use is rewritten anyway. |
| Crash | No write-ahead log; the last two buffers are lost | With the log, every value was written twice. |
| Another history | A list of sessions in the store's directory, each capped at the position where the next began | An entry's time alone: after a log has lost its end, new entries pass that time and the entry looks valid. |
| Damage | Block checksums; any error deletes the database | Repair |

## Tests

`HorizonTest` compares assessments with and without expired facts, for the bundled rules and for random expressions. `SnapshotPropertiesTest` compares all rows of three simulated nodes, of which one keeps no snapshots and one loses them or gets old ones back.
Planted faults made them fail: no margin before an anchor together with no cited facts, no `FACT_HORIZONS`, and a reopened record that kept its old fact.

`visit-chaos` ran on three nodes at 6 syncs/s, with `memberCacheMiB` 0 on one and flipped bytes in the cache of another: 24,330 findings, no violation and no divergence.

## What remains

- A sync with a retraction, a retraction by prefix, and the first evaluation after an activation load the whole chart.
- Statements and orders without an end, negations and stops never expire.
- A chart past its limits has no snapshot, where 0.5.0 kept it on the heap.
