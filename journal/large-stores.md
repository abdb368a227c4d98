# Memory, scrubs and copies of large stores

## Problem

Ten years of data are an estimated 300 to 450 GB per copy. A review of the code found three costs that grow with them. No store of that size was run.

| Part | Estimate after ten years |
|---|---|
| Filters and indexes stayed with their open files | Over 4 GB outside `memoryBudgetMiB` |
| The scrubber hashed a whole store from one snapshot, on 5% of a thread, from the start after each open | Days per pass |
| A rebuild copied one store at a time, at 10 MiB/s under load, from the start after any failure | 8 to 12 hours |

## Filters and indexes

CPU time of a lookup in µs: eight stores of 300,000 keys in six sorted runs, warm, three runs side by side on a busy machine.

| Layout | Present key | Absent key |
|---|---|---|
| Whole, outside the cache (before) | 6.4, 6.5, 7.3 | 2.4, 2.4, 2.8 |
| Whole, in the cache | 7.0, 7.1, 7.7 | 2.8, 2.8, 2.9 |
| Partitions of 16 KiB (commit `8ea2fcdb`; run apart, beside 5.5 to 7.0 and 1.9 to 2.6) | 10.4, 11.6, 11.8 | 5.2, 5.7, 6.3 |
| **The same, pinned for flushed files** | 8.8, 9.3, 10.3 | 4.5, 4.5, 5.2 |
| The same with 128 KiB | 9.2, 9.3, 9.6 | 4.3, 4.4, 4.6 |

Whole blocks are faster until they exceed the cache; then a lookup would load megabytes. Switching at a size needs a change of table options on an open store,
which RocksDB's Java API does not offer. So every lookup pays about 2.5 µs for having no such cliff.

## Scrubs

A request now names a start position as well as a system time. Each replica hashes 64 MiB from there and replies with the next position, so equal replicas
cut equal ranges. The position is saved beside the store. A pass that was resumed is followed by a whole one, so every range is still compared after an open.
A differing range is repeated until a majority decides it. Only a range's initiator requests the next at once; otherwise all three replicas would, each at its own time.

## Copies

Four stores are copied at once. `copyMiBPerSecond` caps their sum, and load reduces the rate of each source, so no source is burdened more than before.
Under full load, a rebuild therefore gains only from several sources.

Table files are immutable, so a new checkpoint of the same source continues the files that are already here. Sending a hash per file was rejected: the source
would read everything twice. A source whose store was replaced can reuse a name, and RocksDB then rejects the file (`PartialCopyTest`).

## A disk for the log

In one hold, 61% of the slowest syncs' time was the log's disk I/O. `logDir` moves the log; its gain was not measured, since the benchmark machine has one disk.
A symbolic link records the location, because a node that silently started without its log would count as a lost voter. The first version locked the
directory a second time and could not start, which only a run of a real node showed.
