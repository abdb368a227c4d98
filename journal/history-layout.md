# History stays in the partitions, compacted lazily

## Problem

A sync writes one event for each of about 25 members, on three replicas. In the first profiles of the new sync path, RocksDB's flush
and compaction cost as much as deciding the sync. A prototype had measured 234 µs per sync and node for events in the 64 stores, and 74
for one record per sync, but over minutes. Compaction grows with history.

## Method

`journal/experiments/HistoryLayouts.java` in commit `517b38d` writes a sixteenth of one node's year directly to RocksDB: 500 devices,
365 syncs each, 4 stores, and a flush as often as at 3,500 syncs/s. Events are those of a real node, 15.6 KB per sync, with new times,
kinds and action columns. One run each, side by side on a busy 32-CPU AMD EPYC machine. Times are CPU time, and reads hit the page cache.
The record per sync exists only in this program: it was not built into a node.

| Layout | Write + flush + compaction, µs per sync | KB per sync | Latest event, µs | A member's year, ms |
|---|---|---|---|---|
| Events, as released: 4 runs, full compaction at twice the size, zstd with a dictionary | 67 + 54 + 427 = **548** | 4.4 | 42 | 0.8 |
| The same with LZ4 only | 66 + 54 + 265 = 385 | 5.8 | 21 | 0.5 |
| Events, lazily: 10 runs, merged 4 or more at a time, LZ4 | 66 + 57 + 132 = **255** | 5.9 | 49 | 0.6 |
| The same with 16 KiB blocks | 67 + 51 + 100 = 218 | 4.8 | 79 | 0.5 |
| The same with 16 runs and 4 KiB blocks | 66 + 55 + 95 = 216 | 6.0 | 108 | 0.7 |
| One zstd record per sync under its time, and a deferred index by member | 86 + 16 + 17 = **119** | 5.5 | 62 | 15.8 |

## Decision

Events stay, with 10 runs and 8 KiB blocks, between the third and fourth rows. We had guessed that the number of keys was the cost.
Most of it was a policy meant for overwritten data: events are never overwritten, so a full compaction frees nothing.

The record per sync would save a further 0.35 ms per sync over three replicas, and costs:

- Reading a member's history takes 30 times as long. Apply does that for every retraction of cited evidence, and for merges and splits.
- A record spans about 20 partitions. Moving, rebuilding or scrubbing one partition would read all of the node's records, where today it
  hard-links one store.
- On 24 machines a node holds about 3 of a sync's events, so the saving shrinks where the complexity is greatest.

The lazy policy costs about a quarter more disk for history, and a slower read of a latest event that is not cached.

## A record per sync in the node

Commit `50ec9286` builds it below the stores' reader interface, and `e6c74f6b` reverts it. A node appends a sync's events to one record in a further
store, and each partition keeps a one-byte pointer under the event's key. It serves syncs and reads. Replica copies, backups and crash recovery were not built.

Ten years of daily syncs of 16 devices, 58,400 in all, on 64 real stores of one node. Three runs side by side on a busy machine, with reads from the page cache:

| | Events | Record |
|---|---|---|
| Storing a sync, µs of CPU | 85, 98, 104 | 124, 125, 132 |
| KB per sync | 4.1 | 4.2 |
| Reading a member's ten years, as a trace or a retraction does, ms | 5.0, 4.2, 5.5 | 73, 86, 68 |
| Collecting one partition's rows for a move or a rebuild, ms | 15, 13, 14 | 172, 197, 145 |

The saving that we expected needs the deferred index and a record store without merges, which this build lacks. Even free storage would save only the first
row, 0.3 ms over three replicas, and reads would stay 15 times slower. Events stay.
