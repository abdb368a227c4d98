# Evaluation that costs what changed

## Problem

20,000 live rows a second took over 2 of the reference cluster's 12 cores. Once a sync became cheap, they were its largest cost:
at 3,500 syncs/s a visited member is synced every 2 s, and a sync that finds it pending makes all three replicas evaluate it.

About a third of the rows made a member pending, although 5% change a recommendation. Every drug was relevant, because the
allergy rule may read it, and every correction might replace something relevant. And each evaluation loaded the whole chart, so
20 rows a second on a chart of 30,000 facts raised its tablet's p99 to 148 ms.

## Fewer pending members

| Option | Verdict |
|---|---|
| The record directory remembers whether a record was relevant | Not built. It is free, but claims have no directory, each terminology update voids it, and it does nothing for drugs. |
| A precise mark that is local to each replica | Not built. Clearing it takes an entry that all replicas apply alike. |
| Evaluate only the rules that read the changed set | Not built. Rules are a fifth of an evaluation; the reads remain. |
| **Each evaluation stores what it read** | Chosen. |

Conditions short-circuit, so a member without metformin never reads an eGFR. An evaluation stores 64 bits for the value sets that
it read, and two 64-bit Bloom filters of record ids. A row marks its member only if it is in a read set, may replace a relevant
record, or may be a variant of a supporting one. As-of reads apply the same test, so `pendingRecompute` agrees.

Three things were not in the first design:

- The allergy rule always asks for the set of all drugs and allergies, which would have kept every drug read. That list now
  counts as a read of drugs only when something looks at them.
- Corrections were to be tested against the read records only. But the retraction of a result that an *earlier* version cited must
  still send its actions to review, so the filter covers all relevant records. It saturates at about 100 of them.
- Variants of a supporting record are contradicting evidence whatever their code, hence the second filter.

The bits add 18 bytes to each event before compression. A table of 32 bytes a member spares the lookup; after a restart its misses were 3%
of a node, so each miss now loads the next 256 rows as well.

## Large charts

| Option | Verdict |
|---|---|
| Store facts by value set | Not built. A later terminology reclassifies them, and a retraction has no code. |
| Cache the whole timeline | Not built. 50 charts of 30,000 rows of 500 bytes are about 1.2 GB of objects. |
| **Cache the relevant records, indexed by value set** | Chosen, within an eighth of the heap. Other records keep a 4-byte hash, and a hit reloads the chart. |

An evaluation reads only the blocks after the cached ones. Selections such as `results()` are kept and updated with their set,
and time windows are binary searches. The first evaluation on each replica, and the first after an identity change, still loads the whole
chart: 178 ms for a sync on 30,000 relevant facts.

## Result

A quiet 32-core machine, a tenth of the standard population, 300 syncs/s, three alternating unchecked runs. The two scenarios ran at
once, on 16 cores each. The commits are `c990359` and `ee59c73`; between them the client also became compact, which
lowers every wait but not the rows marked †. One checked run of `large-chart` on another machine had no violation.

| | Before | After |
|---|---|---|
| `large-chart`: its tablet's p99, ms | 165, 148, 112 | 16.6, 18.8, 21.7 |
| Other tablets' p99 while it gets rows, against while it does not † | +45%, +50%, +57% | 0%, −11%, −4% |
| 20,000 rows/s: cores of the recomputation drivers † | 0.39, 0.41, 0.35 | 0.24, 0.23, 0.20 |
| Cores of the apply workers † | 0.78, 0.82, 0.69 | 0.43, 0.41, 0.35 |
| Cores of drains † | 0.21, 0.18, 0.14 | 0.15, 0.12, 0.12 |
| p99 until a row is reflected, s † | 17.7, 15.6, 17.2 | 4.0, 3.7, 3.8 |

The earlier build put off members without a visit until the load had ended, so its CPU omits most of them; the later one's includes them.
Read sets and the pipelined driver were not measured apart.

A storm with the whole backfill, on a quarter of the population and a busy machine, saved it in 16.9 s and reflected it in 22.5 s. The driver was limited
by its round trips, and syncs evaluated as many members as it did. A step now takes visited members until its predecessor is applied. With that
and a later fallback from idle priority, a second run took 17.9 and 23.8 s, and the syncs' p99 went from 93 to 72 ms; the machine's own noise is as large. The goal of
12 s is missed because all cores are full: compaction takes 15% of them, the JIT 13%, the apply workers 16% and the log 12%.

## Smaller changes

| Change | Its own gain |
|---|---|
| A drain sorts offsets into a copy of the ring, and creates no objects | 2.19, 1.52 and 2.32 µs a write became 2.01, 1.93 and 1.85, in a store-level test on a busy machine. We expected 0.9 less; this is within the noise. |
| Tails are sampled every 64 KiB instead of 16 | A sample is a cold read of many merge operands. 2.2% of a node became 0.5%, one profile each. |
| Replicas copy a record's directory entry without parsing it | The parsing was 0.4% of a node. |
| A conflict's explanation parses only the records that it concerns | Not measured |

## Narrower marks and fewer reads

The rules take 13 µs for a visited member, and parsing its chart 40 (105 with varied rows), in a warm loop. Store reads were about 40% of the driver's
profile. So these changes remove evaluations and reads, and leave the rules alone.

| Change | Its own gain |
|---|---|
| An allergy reads hashes of its code and ingredients instead of all drugs | Routine fills that mark a visited member: 27% became 3.4% (3,000 generated members) |
| A second record filter of 192 bits, once the first is a quarter full | Unrelated corrections that mark one: 30% became 3.9% |
| A version is read only if its rule's sets changed and the finding has no new fact | Those reads were 6% of the driver. Not measured after. |
| Up to 1,000 visited members are queued without reading their visits | Scheduling fell from 7% of the driver to 2%, in one profile each, of different loads |
| Further local codings do not bypass the classification cache | Loading a varied chart: 124 µs became 105 |
| Timers are kept in memory for an hour | Not measured. The scans were capped at 2% of a thread per node. |

Together, on a quiet 32-core machine: `profile` for 10 s (600 syncs/s, 20,000 rows/s, a tenth of the population), three alternating runs without a
violation. The builds are 75ea1f3d with and without these changes. The host was busy during the first pair.

| | Without | With |
|---|---|---|
| Cores of the drivers | 0.30, 0.25, 0.24 | 0.19, 0.18, 0.19 |
| Cores of the workers that syncs wait for | 0.27, 0.23, 0.22 | 0.04, 0.04, 0.04 |
| Cores of the background workers, which apply facts and memos | 0.36, 0.31, 0.29 | 0.30, 0.27, 0.29 |
| Worst wait until a sampled row is reflected, s | 1.25, 1.24, 1.20 | 0.16, 0.10, 0.10 |
| Sync p99, ms | 60, 18, 18 | 30, 17, 17 |

The full varied population ran once, on c8e07987, which lacks the second filter and the test for a new fact. It had no violation.

| Scenario | Result |
|---|---|
| `capacity-varied` at 1,000 syncs/s for 25 s | p99 59 ms; drivers 0.41 cores, and workers that syncs wait for 0.05 |
| `storm-varied` | p99 82 ms, 2% refused; backfill saved in 21 s and reflected in 32 |
| Three splits in that storm | Corrected in 28, 21 and 19 ms; also traced in 116, 101 and 98 |

A node's first trace takes about 25 ms of CPU, much of it interpreted. It also waits for its audit record, and for each tablet's partition behind the backfill.

Not built: direct calls instead of CEL's interpreter, and parsing only relevant facts, each estimated at under 10% of the driver; and a second driver
thread, which would shorten the 11 s after a backfill but take a core from syncs after each rule activation.

## Compaction of charts

It took 28% of a node during a backfill of 7M rows onto a tenth of the population. A store-level test appended a million rows to each of four
stores and read visited charts meanwhile; two runs each, on a busy machine:

| Runs that start a compaction | Size amplification | Least merge width, size ratio | Compaction, µs a row | Chart read, µs | MB a store at the end |
|---|---|---|---|---|---|
| 4 | 100% | 2, 1% | 2.80, 2.98 | 79, 79 | 21, 20 |
| 4 | 300% | 2, 1% | 2.40, 2.56 | 79, 80 | 26, 24 |
| 6 | 100% | 2, 1% | 2.26, 2.33 | 86, 86 | 23, 22 |
| **5** | **300%** | **3, 20%** | 2.11, 2.07 | 81, 79 | 24, 24 |
| 6 | 300% | 3, 20% | 1.96, 1.84 | 85, 83 | 23, 29 |

Fewer compaction threads during a backfill were not tried: RocksDB would later start the others without idle priority.

## Roofline

| Step, on all three nodes | Floor, µs a row | Measured at 20,000 rows/s |
|---|---|---|
| Gateway: JSON, link, directory lookup, encoding | 7 | about 18 |
| Apply: two ring writes a replica, and memos | 4 | 20 |
| Drain and flush | 12 | 11, with the syncs' events |
| Evaluating the 5% that change something, at 100 µs | 5 | 11 |

The floors are sums of warm, single-threaded step times. Most of the gap is cache misses and wake-ups: a batch of 200 rows is 64 slices
of 3, each with its own commit. Closing it needs several entries per commit, or fewer stores than partitions.
