# One RocksDB per partition, without a write-ahead log

## Problem

A sync writes to about 25 partitions on three replicas, and a backfill row is one small write to a
random member. An fsync per partition write (0.3 to 0.6 ms on this disk) would cost more than the whole
sync may. A replica must also be copied, dropped or rebuilt without touching the others.

All figures are from a 32-core AMD EPYC machine that other work kept at a load average of 25 to 60, so
they show ratios better than absolute costs.

## Layout

| Option | Verdict |
|---|---|
| One database, partitions as key prefixes | Not built. Moving a partition needs a range scan and a range delete, and one damaged file takes every partition with it. |
| One database, a column family per partition | Not built. One write queue and one background error state for all partitions. |
| One database per partition | Chosen. A checkpoint is a directory of hard links, and a failure affects one partition. Cache, write buffer budget and background threads are shared. |

The replicated log is the only write-ahead log. The applied index and the digest are in the same write
batch as the entry's writes, and the column families flush atomically, so a store reopens at
exactly some entry. Appends are not idempotent, so `commit` refuses an index that it already has.

## The append operator

A chart is one value that grows by appends. The obvious operator, `StringAppendOperator("")`, is
associative: RocksDB folds the operands in pairs and copies the value each time. A read of one key with
64-byte operands still in the memtable, two runs:

| Operands | `StringAppendOperator` | `stringappendtest`, empty delimiter |
|---|---|---|
| 10 | 12, 3 µs | 3, 2 µs |
| 400 | 327, 165 µs | 174, 25 µs |
| 5,000 | 16,565, 16,519 µs | 2,054, 641 µs |

The second is chosen. RocksDB's source describes it as meant for tests, but it ships in the library, is
selected by name, and gives the same bytes, so the first can replace it without a migration. `StoreTest`
compares it with a map across flushes and compactions.

## Compaction style

One partition's share of 240 million facts: 3.75 million appends of 96 bytes to 37,500 keys, flushed
every 50,000 (212 MB in all), default level sizes, one run each.

| | Written by compaction | Compaction CPU | Final size | Mean sorted runs |
|---|---|---|---|---|
| Leveled | 1,123 MB | 19.8 s | 126 MB | 2.6 |
| Universal | 586 MB | 9.5 s | 147 MB | 2.9 |

Universal is chosen: half the CPU on the cores that serve syncs, for 17% more space until the next
full compaction. Its usual drawback, needing twice the space during one, applies to 1/64 of the data at a
time. RocksDB's estimate of pending compaction bytes is meant for leveled compaction, so admission uses
the count of level-0 files instead. The runs to merge are now chosen by [our own policy](compaction.md).

## Block size

The first guess was 8 KiB. A CPU profile at 150 syncs/s put 35% of the apply threads' time in one point
lookup: revalidation loads the event that issued the package, which is old enough to be in a file and
has never been read. Lookups of such events in 248,000 rows taken from a simulated cluster, zstd, two
runs:

| Block | Block cache miss | Hit | Charts and record directory |
|---|---|---|---|
| 4 KiB | 14.8, 14.2 µs | 6.2, 4.3 µs | 7,495 KB |
| 8 KiB | 18.9, 23.4 µs | 6.4, 6.2 µs | 7,033 KB |
| 16 KiB | 29.8, 18.7 µs | 8.6, 5.3 µs | 6,649 KB |

4 KiB is chosen: a miss costs about 30% less, and facts take 7% more space. Partitioned indexes and
filters add 0.5 to 1.4 µs to a hit. They were kept at first, because an unpartitioned filter is loaded
whole, which a small cache cannot afford. `ingestion.md` records their removal.

## Flushing

Flushes follow the log's growth, not the clock. A timer would write 65 tiny files per period on an idle
cluster, only to record that nothing happened. Write buffer sizes are randomized and first flushes are
staggered, because hashed partitions otherwise fill and flush at the same moment. Neither was measured
separately.

## Starvation at idle priority

A `SCHED_IDLE` thread has weight 3 against 1,024, so beside a busy thread of its scheduling group it gets 0.3% of a
CPU. A wait for it is finite, but 340 times its work for each such thread. A drain held the store's lock from its
first read to its last write, and a reader took that lock after four attempts, which a starved reader always needed.

Four stores took 200 appends every 10 ms for 30 s, on two CPUs with two spinning threads and other work (load average
about 100 on 16 CPUs). Old and new alternated:

| | Worst round of commits, s | Time in rounds over 0.5 s | Rounds |
|---|---|---|---|
| Before | 22.1, 17.6, 13.5 | 25, 23, 20 s | 942, 577, 1,130 |
| After | 0.4, 0.8, 1.0 | 0, 1.4, 1.0 s | 2,721, 2,496, 2,580 |

The three changes were not measured separately:

- A drain reads and sorts without the lock. If a commit has drained the ring meanwhile, the batch is discarded.
- A scan checks the sequence number once its iterator exists, so it retries only the ring's part and needs no lock.
- Drains use `IdleExecutor`, so the write after a slow sort has normal priority. After a task that got under 2% of a
  CPU for a second or more, it is bypassed for 30 times as long, because a starved thread also delays safepoints. Elapsed
  time alone would take an expensive batch on a cold node for starvation.

Raising a starved thread's priority needs privileges. Writing every batch at normal priority would put about half of a
drain's cost back beside the syncs; it was not built.

What remains: a task that is running when saturation begins finishes at idle priority, with any lock that it holds, and
compaction always has that priority. The caches' monitors and RocksDB's mutex are held for microseconds, so they cost
a waiter about one missed time slice, a second per busy thread.

## Starting on a full disk

On a full tmpfs a node exited while extracting RocksDB's library into its data directory. With only the temporary
directory full, it exited for lack of BoringSSL. Loading the libraries from the distribution would not make it useful,
because a store cannot be opened without writing a manifest. So a node deletes its unfinished copies, then waits for
64 MiB and 32 MiB. On the tmpfs it started by itself once either directory or both had space, and at once where an
unfinished copy had filled the disk. A disk that fills again during the following seconds can still end the start.

## Assumptions checked

[The specification review](specification-review.md#rocksdb-1181) has the rest.

| Assumption | Checked against |
|---|---|
| A checkpoint includes unflushed writes although the WAL is off | `checkpoint.h`: with the default `log_size_for_flush` it always flushes. `StoreTest`. |
| A failed background flush makes later writes fail | RocksDB's page on background errors, and a full file system under load (`replica-rebuild.md`) |
| The shared write buffer budget flushes the database being written, not the largest | RocksDB's page on the write buffer manager. Each store's own limit is therefore set to trigger first. |
| A damaged block ends an iterator as if the range had ended | `StoreTest`: `scan` must check the iterator's status. |
