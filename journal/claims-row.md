# The cost of a claims row

## Problem

After the record fixes of 0.3.0, a backfill row cost 74 µs until it was reflected, against 48 in 0.2.0. The goal is 38. In `storm` on a quiet 32-core machine,
`c92b8306` saved the backfill in 29.0, 25.8 and 25.8 s and reflected it in 39, 36 and 35; the goals are 10 and 20.

## Changes

| Change | Why | Its own gain, µs a row |
|---|---|---|
| A Bloom filter of merged patient ids (`c52a919e`) | Each row read its member to count its identifiers | 6.0 to under 0.5 |
| A new claim's directory entry is built directly (`7a588712`) | It went through the comparisons of two patients | 3.1 to 2.3 |
| A block of one fact carries the hash of its record id (`57e865fe`) | Each replica parsed the block to test two filters | 1.9 to 0.7, for 5 bytes in the log |
| [Paced merges](background-scheduling.md) (`1006d5c8`) | They ran during the load | 6.3 to 1.9, mostly deferred rather than saved |
| Bulk apply and recomputation on half of the cores (`24ad106b` and its parent) | At 7.0 and 5.6 µs a row, one thread a node needs 7 and 6 s | No CPU time. Not measured on free cores; on shared ones, saving took 11.1 s instead of 9.0, and reflecting 15.7 instead of 15.1. |

A flag per source was rejected for the first change: it stops helping at the source's first merge. Releases before 0.3.0 did not index merges, so a cluster with their
data fills the filter from a background scan of its members after each start, and reads members until then.

## Each step beside its floor

CPU time in µs a row, summed over three nodes. Each column is one profile of 600,000 rows at 15% of the standard population, after an equal warm-up. The nodes and the
generator shared four cores of a saturated machine, where periodic work and compilation count far more per row than on the reference cluster. Other changes landed between the two builds. The floors are estimates.

| Step | `60110119` | `a5304c04` | Floor |
|---|---|---|---|
| Gateway: parsing, claim directory, routing, encoding | 15.5 | 8.3 | 5 |
| Log's threads, transport and HTTP | 13.1 | 11.3 | 2 |
| Apply, with recomputed results | 13.7 | 11.8 | 12, with the next two |
| Drain and flush | 12.9 | 11.1 | |
| Merges | 6.3 | 1.9 | |
| Recomputation | 11.1 | 10.7 | 12, as measured earlier |
| **Sum** | **72.6** | **55.1** | **31** |
| Compilers, ended threads, scrubber, the simulator's reads, other | 48.3 | 35.1 | |

**The goal is missed.** No function above has more than 3.2 µs. The rest of the gap is in two places:

- A row is two keys on three replicas, its chart and its claim's entry, and each key costs about 1.8 µs in the memtable and the flush. Writing bulk slices as sorted
  files would remove most of that, but needs a recovery rule beside the atomic flush. It was not built.
- The log's cost is per entry and per second, and this run had a quarter of the reference cluster's rate.

A fact took 57 bytes in one checked `storm` at 4% of the population, against a goal of 42. Nothing here reduces that, and the standard population was not measured.

## Patient imports

They had become 1.3 times slower than in 0.3.0 (8.1 s against 6.2 for 15,000, one run each). Of 413 µs a patient, 21 were scans for the start of an engine version, which is now cached,
and 42 a search of all undrained dependencies, which are now hashed by their target. A patient then took 309 µs and the import 6.9 s, against 293 µs in 0.3.0.

## Cache misses in apply

A slice of a backfill has 16 rows, and each missed the CPU's caches several times in a row. Apply now loads a slice's targets first, so that the misses overlap.
One node switched between the variants every 250 ms during a backfill of a million rows; each has over 10,000 slices.

| Loaded first | Median µs a slice |
|---|---|
| Nothing | 19 |
| The members' dependencies | 17 |
| The ring's buckets and free space | 16 |
| The words of the directory's filter | 18 |
| **All three** | 14 |

## Bytes per fact

One partition's 149,000 facts, half of them claims, rewritten as one file. Each row adds to the one above.

| | Bytes a fact | A claim's entry | Another entry |
|---|---|---|---|
| Entries as messages, zstd level 1, 4 KiB blocks | 50.4 | 26.7 | 15.3 |
| A short form for a record's first entry (`RecordEntryCodec`, `b7481f97`) | 46.7 | 20.5 | 14.0 |
| **Level 2** (`02eeb81a`), in the same time | 45.7 | | |
| Level 3, 8 KiB blocks, half as many restart points | 44.4 | | |

`backfill` on a tenth of the population now reports 44.3, in one run; 0.3.0 had 47.5 at full size. The 57 above was probably the fixed cost of small files. The goal of 42.3 needs
16 KiB blocks (2.4 bytes less), which every chart read would pay for, or no Bloom filter in the oldest run (1.3 less) together with 8 KiB blocks. Neither was adopted.
