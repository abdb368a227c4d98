# One appended value per chart, behind a write ring

## Problem

A backfill adds one fact to a random chart, and an evaluation reads a whole chart. The layout has to
make the first a blind write and the second one lookup, in at most 42 bytes a fact (a third of
PostgreSQL's 127).

All figures are from AMD EPYC virtual machines, one run each unless stated.

## A key per fact against consolidated blocks

`ChartLayoutBenchmark` in commit `3dfc148` writes one partition's share of the facts to 37,500 charts,
60% of them to 2,800 visited members, in commits of 16. A chart is then either a range of keys or one
value that RocksDB's merge operator concatenates. Times are process CPU time without parsing, on a
32-core machine at a load average of about 80. Both layouts used the skip list memtable.

| | 470,000 facts: keys | appended | 3,750,000 facts: keys | appended |
|---|---|---|---|---|
| Write, flush and compaction, µs a fact | 11.1 | 10.6 | 7.8 | 8.0 |
| Visited chart (about 100 and 800 facts), µs | 113 | 26 | 696 | 223 |
| The same after a full compaction | 80 | 12 | 474 | 31 |
| Unvisited chart (about 5 and 40 facts), µs | 23 | 9.5 | 51 | 31 |
| The same after a full compaction | 16 | 9.5 | 41 | 20 |
| Bytes a fact | 33.9 | 31.6 | 33.1 | 28.8 |

Appended values are chosen. Writes cost the same, a visited chart is read 3 to 15 times faster, and
facts take 7 to 13% less space. A point lookup can also use Bloom filters and a hash memtable, which a
range cannot. The price: a read of part of a chart loads all of it. Read-modify-write of a block was
not built, because it adds a chart read to each row on each replica.

## The memtable

In a profile of a backfill, skip list inserts took 21% of a node's CPU. The 64 memtables together are
far larger than the processor's caches, and a slice has only about 16 rows to sort. A test of 3 million
110-byte appends, 16 a commit, over 64 stores, on the same busy machine:

| Memtable | Apply thread, µs a row | With flushes, µs a row |
|---|---|---|
| Skip list, sorted batches | 8.4 | 9.9 |
| Skip list, `malloc` on huge pages | 7.9 | 9.5 |
| Hash table of linked lists | 2.6 | 5.2 |
| Hash table, `malloc` on huge pages | 2.6 | 5.2 |

Two more runs of each on a quieter machine gave 6.4 and 7.8 µs on the apply thread for the skip list and
1.7 and 2.6 for the hash table; huge pages changed neither by more than that spread.

The hash table was chosen at first for charts and the record directory, in a second column family; the
[write ring](#the-write-ring) has since replaced it. It moved the
sort to the flush, which doubled (1.2 to 2.4 µs) but delayed no sync. There is no write-ahead log, so the
two families flush atomically; `StoreTest` reopens a store after automatic flushes to check that.

## The write ring

In a storm profile, RocksDB writes were still 10% of a node and 41% of the apply threads, where every sync
waits for them. The earlier buffer held only puts, and any append or scan emptied it.

Now a commit copies its writes into a circular array of up to 4 MiB per store, and an idle-priority thread
hands a third to a half of it to RocksDB as one sorted batch. Sorted inserts into a skip list cost 0.7 µs, so
both families use it again and a flush no longer sorts.

| Share of one node's CPU in `storm`, one profile each | Before | Ring |
|---|---|---|
| Commit, on the apply threads | 10.4% | 1.7 to 2.4% |
| Drain, at idle priority | | 7.9%, of which sorting 2.2 |
| Flush | 4.6% | 1.6% |

We expected the total to halve. It fell by a quarter: the gain is mostly that the work left the sync's path.
`KeySorter` then replaced the comparison sort; its own gain was not measured. The ring also cost something: a scan reads all of its writes in the
range, so a page of 10,000 new quarantine items, scanned 256 at a time, went from about 170 to 900 ms. Scans now grow fourfold each step.

| Question | Rejected | Chosen |
|---|---|---|
| Memory | Two arrays that swap: reusing one needs a lock that a preempted idle thread can hold. New arrays: each is a humongous allocation. | One ring with growing offsets. A chain ends at the first released offset, so nothing is ever deleted. |
| An append that is in both the ring and RocksDB | Readers wait for the drain, which inverts priorities. A snapshot per drain needs reference counts. | A reader compares RocksDB's sequence number before and after, and repeats if it moved. |
| Scans | Draining first: the latest event of a member is a scan, so drains would be tiny and in the foreground. | Writes are chained by member, and merged with RocksDB's rows. |

## Native memory

With 240M facts and a 2 GiB budget, a node's resident size grew to 7.3 to 7.7 GiB beside a 2.5 GiB heap.
`malloc_info` showed 2.4 GiB in use and 2.0 GiB free and rising. A block is freed into the arena of the thread
that loaded it, so each arena can grow to the size of the whole block cache.

| Option | Verdict |
|---|---|
| One arena | Not built. Idle-priority threads would hold the only allocator lock. |
| Periodic `malloc_trim` | Not built. It holds an arena's lock for one system call per free chunk, and splits huge pages. |
| Four arenas, and a quarter of the budget as block cache | Chosen. The same run levelled off at 5.2 GiB, with the same waits (p50 17.9 and 18.3 ms, one run each). The page cache holds the blocks compressed instead. |

## Compression

Charts and record directory of one partition after the standard population and one backfill (about
513,000 facts, 60 MB raw), rewritten as one file with a 10-bit Bloom filter:

| Block | zstd level | Dictionary | KB | Write, ms |
|---|---|---|---|---|
| 8 KiB | 3 | none | 21,324 | 677 |
| 4 KiB | 3 | none | 22,439 | 726 |
| 4 KiB | 1 | none | 22,380 | 551 |
| 4 KiB | 3 | 16 KiB, raw samples | 20,490 | 1,494 |
| 4 KiB | 1 | 16 KiB, raw samples | 20,837 | 881 |
| 4 KiB | 3 | 16 KiB, trained | 19,857 | 1,194 |
| 4 KiB | 1 | 16 KiB, trained | 20,338 | 669 |
| 4 KiB | 1 | 32 KiB, trained | 20,270 | 731 |

Level 1 with a trained 16 KiB dictionary is chosen: 39.6 bytes a fact instead of 43.7, for no more CPU
than level 3 without one. Uncached chart reads took 19 to 29 µs with no pattern above the noise. The
simulator draws from few codes, so real facts will compress less. A whole node took 35.2 bytes a fact
after nine backfills (56 million facts; claims have no record directory), and over 2 minutes to compact.
