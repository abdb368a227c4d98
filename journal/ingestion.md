# The cost of a fact from HTTP to disk

## Problem

The goal is twice PostgreSQL's 258,000 backfill rows/s on three 4-core nodes, which leaves 7.8 µs of
CPU a row on each node. The starting point was 113,000 rows/s, and loading the standard population took
5.5 minutes and then 80 seconds of recomputation.

Cluster figures are from three AMD EPYC virtual machines with each node pinned to 4 cores, about 3 ms
apart, and one load machine. Each is one run on the standard population.

## Changes

| Change | Evidence | Its own gain |
|---|---|---|
| Whole filters and indexes, held with their files | Searching filter partitions took 10% of a node's CPU during enrolment, most of it while holding the directory's write queue | Not isolated; enrolment is in the table below |
| Link index in packed arrays, loaded at start | One store lookup per backfill row | A lookup takes about 0.9 µs; a store lookup was not timed for links |
| Facts encoded once, with a summary for the pending mark | Each replica parsed and serialized each fact | Both left the replicas' profile; encoding takes the gateway about 1.1 µs a row |
| Hash memtable (`storage-layout.md`) | Skip list inserts took 21% of a node's CPU | 9.9 to 5.2 µs a row and replica in a store-level test |
| Write batch serialized in Java | One JNI call and two copies per write | 2.6 and 2.7 to 1.7 and 2.1 µs a row on the apply thread, in the same test |
| zstd level 1 with a dictionary | 4 KiB blocks made a fact 43.7 bytes | 39.6 bytes on one partition |
| The simulator encodes a backfill in advance, as the PostgreSQL peer does | Its workers used 76 CPU seconds for 3 million rows | No change to the server |

| Build | Enrolments/s | Facts/s when loading | Backfill rows/s, until readable |
|---|---|---|---|
| Start | 17,000 | 170,000 | 113,000 |
| Filters, link index, encoded facts, sorted batches | | | 179,000 (145,000 just after a restart) |
| With evaluation outside apply and the dictionary | 24,000 | 270,000 | |
| With the hash memtable and rows encoded in advance | 24,000 | 260,000 | 299,000 and 320,000 |
| With write batches serialized in Java | | | 255,000 and 277,000 (212,000 just after a restart) |

The last three builds ran with `malloc` on huge pages, the first of them on two nodes only. The load
with the hash memtable shared its load machine with a benchmark for part of the time. The last row is
lower than the one before, although the store-level test gained. It ran on 48 to 56 million facts
instead of 30 to 36, after an interrupted compaction, so the two are not comparable and the change's
effect on the cluster is unknown. Other backfills on the build with the hash memtable:

| Backfill | Rows/s until readable | Reflected after |
|---|---|---|
| Standard | 299,000 and 320,000 | 37 and 35 s |
| Sorted by member (`rowsPerMember=100`) | 425,000 | 13 s |
| Visited members only (`visitedShare=1`) | 257,000 | 43 s |
| In `storm` | 124,000, saved in 24 s | 62 s |

That storm had a sync p99 of 390 ms, on nodes that had served only the warm-up syncs. Its one load
machine dispatched 81 ms late at the 99th percentile, so it says little about the wait.

## Roofline

A 3-second profile of one node at 320,000 rows/s, about 11 µs of CPU a row, before write batches were
serialized in Java. A node is the gateway for a third of the rows, and stores all of them.

| Step | µs a row on each node |
|---|---|
| Memtable insert of the fact | 1.2 |
| Skip list inserts: pending marks, store state, recomputation results | 0.8 |
| Building the write batch, rest of the commit | 0.9 |
| Parsing the slice, pending marks, rest of apply | 0.9 |
| Flush | 1.4 |
| Gateway: HTTP and TLS 0.3, JSON 0.4, links 0.3, encoding and submitting 0.7 | 1.7 |
| Log: TLS, checksums, file writes | 1.0 |
| **Needed until a row is saved and flushed** | **7.9** |
| Compaction, at low priority | 1.2 |
| Recomputation of visited members | 0.7 |
| Compilation, garbage collection, other requests | 1.2 |

At 7.9 µs, 4 cores give 506,000 rows/s, just short of the goal of 516,000; the measured rate is 1.2
times PostgreSQL's. The limit is CPU on every replica. Going further needs a different design, such as
writing bulk slices as sorted files without a memtable, which would remove most of the first and fifth
rows.

## What did not work, or was not built

- **A link cache filled on a miss.** The first index admitted links as they were read. A backfill names
  most patients once, so after a restart it would have missed nearly always. It is now filled by a scan.
  Links beyond its 256 MiB are read from the store, which is most of them at 24 million members.
- **Sorting each write batch.** A slice has about 16 rows, and inserts still took 21% with it. It stays
  for the skip list, where the catalog writes thousands of keys at once; that gain was not measured.
- **Huge pages for `malloc`.** No gain above the noise in the store-level test.
- **Lower priority for the gateway's bulk threads.** A thread inherits its creator's nice value, and these
  threads can start carrier threads that then serve syncs. Only their computations have it; see below.

## Concurrent writers

One register guarded all members, links and visits, and one guarded the records of each source other than
claims. A gateway queued its own writers, so a batch was planned, committed and applied before the next
began. Writers on different gateways voided each other after their payload had been replicated. 24 nodes
enrolled 2,300 members/s, half as many as 3, and loaded 140,000 facts/s (`scaling.md`).

| Option | Verdict |
|---|---|
| Registers by hash of the key | A batch has thousands of keys, so two batches share a register unless there are billions, and registers are never deleted. |
| Forwarding to one owner | No void entries, but one batch at a time, and one node parses and plans them all. |
| Deciding in apply | The catalog could refuse an enrolment, but a record's directory entry and its patients' charts are in different partitions. |
| Recent keys in the log's replicated state | Exact, but 8 bytes a key in every entry, every voter's outcome history and every snapshot. |
| **Recent keys on the leader only** | Chosen. No stored format changes, and a conflicting payload is never replicated. |

An entry carries *claims*: 64-bit hashes of the members, identifiers, visits, changes and records that it
touches, and the index at which its gateway read them. The leader keeps them in a table of 8 to 64 MiB. Whatever
the table has evicted, or an earlier leader granted, counts as a conflict, so it needs no recovery: a new
leader costs each writer one retry. Three details matter:

- **Conflicts are symmetric** (exclusive or shared, not read and write sets). Checking and appending then need
  not be one step, and Ratis's lock stays out of it.
- **A conflict is committed as an empty void entry** under the submission's id. A plain refusal from a deposed
  leader could hide that a newer one had admitted another attempt of the same submission.
- **A merge waits only for writers of its own members.** Merges and splits still void every routed batch of
  their sources through a register, because claiming each row's identifier would let a feed starve them.

With the register gone, the imports would have been the next limit. Each new identifier imported its unlinked
chart from another partition as of the preceding entry, so every batch made all 64 partitions wait for each
other. The gateway now reads those charts once, and imports only from the ones that exist. A batch with an
unlinked patient shares that chart's key and the enrolment claims it. Each side has a fallback after two void
entries that depends on nothing, so neither can starve the other. The two changes were not measured apart.

Three nodes of 2 cores on one 8-core machine, loading 900,000 members and 11M facts from a cold start, with the
builds alternating. The old build's loader used affinity keys, so it had no void entries. The new build also has
compressed entries, the store's write ring and another collector, so the gain is not that of claims alone.

| Build | Whole load, s | Members/s | Facts/s |
|---|---|---|---|
| Registers | 148, 115, 123 | 15,000, 21,000, 22,000 | 124,000, 152,000, 132,000 |
| Claims | 92, 97, 107 | 22,000, 22,000, 22,000 | 211,000, 193,000, 165,000 |

With only claims added, in one run each on 1.2M members, the machine loaded 240,000 facts/s instead of 170,000, and
30,000 members/s instead of 36,000, the former with a profiler attached. A run 25 minutes later, with compression
too, loaded 140,000 facts/s, so the machine's speed varies by more than these differences. It has no round trips, and
one enrolment at a time already filled its cores. On 24 machines, 24M members and 300M facts loaded in 11.6 minutes;
at the earlier rates that would have taken 3.5 hours.

For 100 s on the same cluster, three gateways raced to enrol one identifier for different members while each
also sent a fact for it, beside bulk enrolment, merges and one kill of the leader. Each of 2,000 races had one
winner, who had all three facts. The 313 merges took 33 ms at the median and 734 ms at worst.

## The catalog at 24 million members

Every node applies every enrolment on its dispatcher thread. A member with two identifiers costs about 7.5 µs
there: 0.85 to parse, 2.8 for the link index and encoding, and 3.5 to commit, before the store had its write
ring. That allows 130,000 members/s. Compaction was the lower limit. One store, 16M members at full speed,
the four variants side by side:

| Write buffer | Compactions at once | Total time | Compaction CPU | Stalls | Compaction debt |
|---|---|---|---|---|---|
| 12 MiB, as for a partition | 1 | 302 s | 227 s | Up to 1.5 s | Mostly 1 |
| 12 MiB, merging at least 3 runs from 7 on | 3 | 185 s | 216 s | None | 1 from 8M on |
| **128 MiB** | **3** | 180 s | 129 s | None | At most 0.5 |
| The same with LZ4 instead of zstd | 3 | 179 s | 111 s | None | At most 0.25 |

A debt of 1 stops bulk requests. LZ4 took 12% more space for little gain.

With 24M members and 55M links, the catalog takes 282 MiB of heap and 1.5 GiB of disk. A link beyond the index
costs 13 to 18 µs, and 30 to 54 µs just after the load, while compactions run. For a backfill of 500,000 rows/s
on 24 nodes that is about a quarter of a core each. An index of all links would take 2.5 GB of heap and was not built.

`Directory` kept the id of every merged or split member, read at start-up, to spare a sync about 45 cached member
reads. It had no bound and was removed. The cost of those reads was not measured.

## The gateway's share of a row

One thread, claims rows of random members among 2.4M, last three rounds of one run each, in µs a row:

| Step | Before | With prefetching and direct block encoding |
|---|---|---|
| JSON | 0.9 to 1.4 | 1.3 to 1.4 (unchanged code) |
| Link lookup, summary and encoding | 1.5 to 1.8 | 1.2 to 1.4 |
| Slices | 0.3 to 0.4 | 0.4 to 0.5 (unchanged code) |
| Entry, with compression from 106 to 29 bytes | 0.4 to 0.5 | 0.4 to 0.5 |

A link lookup waited for two dependent cache misses. Touching all of a batch's slots and then all its entries
lets the misses overlap. The gain is about 0.4 µs, under 2% of what the cluster spends on a row. The same
prefetch gained nothing in the catalog's apply (3.8 against 4.1 µs a member) and was removed there.

In a profile of a backfill on three nodes, before that change and the write ring, the gateway's threads took 15% of
the CPU, HTTP 4% and the log 16%. The log's share is mostly wake-ups and syncs per entry; its checksums take
under 0.5%. Two small gains were not built: replacing Jackson's duplicate detection (0.6%), and writing slices
without building messages (about 1%).

### Idle priority

A batch of 1,000 rows keeps a core busy for 3 ms, and a sync's thread that wakes meanwhile waits for it. Decoding,
routing and entry encoding now run on `SCHED_IDLE` threads, as three separate tasks, because the waits between
them start threads. One 4-core node on a noisy machine, 100 syncs/s beside a backfill, alternating builds with
two storms after each start:

| Priority | Sync p99, first storms, ms | Second storms | Backfill rows/s |
|---|---|---|---|
| Normal | 102, 99 | 57, 80 | 103,000 to 134,000 |
| Idle | 72, 88 | 61, 40 | 85,000 to 125,000 |

The backfill beside syncs is about 13% slower. A prototype on three quiet nodes lowered the p99 of `storm` from 51 to 36 ms.

## A stale time zone

A gateway parsed partial dates with the zone in its local catalog, which may lag, and the entry did not
depend on that zone. The entry is now void if the source was registered again, and the body is decoded
again in the new zone. A body refused in the old zone is checked against the latest one.

## The live feed and the backfill

The aim was 0.6 core for 20,000 rows/s, and 490,000 backfill rows/s. **Both are missed.** One thread on a node's real stores, with warm caches, in µs a row:

| | JSON | Directory lookup | Planning | Apply, per replica | Sum for three replicas |
|---|---|---|---|---|---|
| Claims, 1,000 a batch | 1.2 | 0 | 1.3 | 1.3 | 6.4 |
| Live, 200 a batch | 1.2 | 3.1 | 2.0 | 2.0 | 12.3 |

That is 0.25 core for the feed before the log and storage. On a busy machine a cluster's gateways took 0.31, its bulk apply 0.37, and drains and
flushes 0.25, without merges. A live batch has three rows per partition, and the profile is spread over first touches of each partition's memory.

| Change | Its own gain |
|---|---|
| A Bloom filter of the record directory in the heap, built by a scan | Lookups of new records: 5.5 and 5.4 µs a row became 0.5 and 0.6. Each replica pays about 0.35 to insert. In a cluster, where corrections still read the store, lookups went from 5.9% of a node to 3.2%, plus 0.8% for inserts (one profile each). |
| [Merging by size](compaction.md) | Half of the merges' CPU time |
| Recomputation yields to a bulk load while no tablet syncs | Its threads took 2.3 of 10.5 cores in a backfill, and afterwards 0.04 of 6.2 on a busier machine. No gain in rows/s was shown. |
| Reading the ring's buckets ahead | None: 1.11 to 1.20 µs against 1.10 to 1.20. Reverted. |

Against `886f9c5` on a quiet machine: 30% of the population, the same generator, each build's own sync representation, and 10 s of storm followed
by a backfill of 1.5M rows. Nodes were restarted before each of the alternating runs. The check of all runs found no violation.

| | `886f9c5` | New |
|---|---|---|
| `storm` p99, ms | 53, 42, 47 | 38, 41 (11 refusals), 50 |
| Its backfill saved, s | 9.7, 8.9, 9.2 | 4.7, 4.7, 5.0 |
| `backfill`, rows/s until readable | 366,000, 387,000, 335,000 | **388,000, 302,000, 246,000** |
| Reflected after, s | 13.2, 14.9, 16.5 | 9.0, 11.2, 11.4 |

The new backfill slowed from run to run, and the cause was not isolated. Candidates are merges, which share idle time with the gateway's
decoding, and compilation after the restart. On the standard population and warm nodes, before recomputation yielded, one unchecked run
gave 369,000 rows/s, and two storms saved their backfill in 10.1 and 9.6 s at a p99 of 31 and 29 ms. A fact took 37.5 bytes at a tenth of the population.

### The standard backfill, cold and warm

`886f9c5` against `56d30ae6` on a quiet 32-core AMD EPYC machine: the standard population, three nodes of 4 cores, 3M rows a backfill, and the same
generator. Each of three alternating runs started the nodes and ran one backfill at once, then a second one. The third run omitted the second on
both sides, for lack of time. The check of each side's five backfills found no violation.

| | `886f9c5` | New |
|---|---|---|
| Just after a start, rows/s until readable | 273,000, 291,000, 271,000 | **236,000, 238,000, 271,000** |
| Rows saved in its first 3 s | 729,000, 826,000, 627,000 | 98,000, 97,000, 114,000 |
| Refusals | 0, 0, 0 | 1, 1, 1 |
| Reflected after, s | 32.7, 36.1, 35.5 | 25.8, 27.2, 24.9 |
| Warm, rows/s until readable | 400,000, 390,000 | 511,000, 449,000 |
| Reflected after, s | 30.6, 31.6 | 18.4, 19.0 |

The new build is 13% slower at the median after a start, and 15 to 28% faster when warm. It loses the time in the first 3 to 4 s. Cores that the
cluster used in the first 6 s:

| Threads | `886f9c5`, cold | New, cold | `886f9c5`, warm | New, warm |
|---|---|---|---|---|
| Optimizing compiler | 4.7, 4.5, 4.5 | 3.2, 3.2, 3.5 | 0.9, 1.0 | 0.5, 0.4 |
| `cache-loader` | | 1.2, 1.3, 1.2 | | At most 0.3 |
| Apply of the rows | 0.8, 0.9, 0.8 | 1.7, 1.9, 1.8 | 1.3, 1.2 | 1.8, 1.8 |
| `gateway-idle` | 0.9, 0.9, 0.7 | 0.5, 0.6, 0.7 | 1.7, 1.4 | 2.0, 2.0 |
| Merges | 0.5, 0.4, 1.3 | 1.8, at most 0.1, 0.2 | 1.5, 2.2 | At most 0.2, 1.4 |
| All | 10.7, 11.0, 11.3 | 11.2, 9.8, 10.4 | 10.9, 10.9 | 9.5, 10.5 |

No experiment isolated the cause. Two observations point to cold caches:

- `CacheLoader` is still running. Since `82af2b41` it reads the links only after readiness, in steps between caseloads.
- Cold apply takes twice the CPU time for at most two thirds of the rows, and apply lag lowers the bulk budget.

Merges do not explain the slow start, since the second run had almost none; they may explain the slower warm run. The compiler takes less CPU time
than before, although that leaves open whether apply is compiled later. `SlowStart` holds only new connections, and was not measured.
