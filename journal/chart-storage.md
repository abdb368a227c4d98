# Bounded charts and bounded work

## Problem

Release 0.1.0 kept a chart in one appended value and loaded it whole. With 1 GiB heaps, 35 resends of one 16 MB batch
followed by a name change stopped all three nodes, and again on replay. Seven other legal inputs stopped or stalled
nodes. Each had a loop or an allocation that followed stored size.

## How an append learns that a chart is large

A backfill row must stay a blind write. Bounding a value needs its size, and replicas must agree on every byte.

| Option | Verdict |
|---|---|
| Read the chart, or a counter, for each append | Not built. A lookup takes 6 to 19 µs, on three replicas, against about 8 µs for the whole row. |
| A counter per chart in memory | Not built. It must survive a restart exactly, so it needs a second write per row. |
| Compaction proposed by a background task | Not built. A sender can outrun it, so it bounds nothing. |
| Deduplication at the gateway | Not built. Claims have no record directory, and two gateways can race. |
| **A sample of the appends reads the tail** | Chosen. A hash of holder and system time selects an append with probability bytes ÷ period. There is no state, and a block of a period or more is always selected. |

The bound is probabilistic: 64 periods pass unsampled with probability e⁻⁶⁴. The stated limits should not be, so a chart
past three quarters of one is listed in a small table, and its every append is checked.

Compaction finds redeliveries by a stored 32-bit fingerprint per fact, and confirms a match against the one segment
that has it. The first design loaded the timeline instead; for 30,000 facts that is 15 MB read for every 100 rows.

The same sampling bounds the catalog's histories. 333 merges into one member had made its row 333 copies of a growing
member, all of which a sync parsed.

## Released charts

Entries of engine version 1 must write the same bytes on replay, so they still append to the old table, which is never
rewritten. RocksDB cannot return part of a value, so a large one is read into native memory and compacted from there,
one block at a time.

Rewriting the old row in place was the first plan. A row of 560 MB of distinct facts would then have needed a write set of that size.

| Cluster that 0.1.0 left with nodes down, 1 GiB heaps, busy machine, one run each | Until all three serve | First page of facts |
|---|---|---|
| 35 resends (560 MB in one value), three nodes down | 28 s | 2 to 5 s |
| A million distinct readings, one node down | 23 s | 3 to 5 s |

Such a chart stays that slow to list until new rows trigger its compaction.

### Released charts past the limit

At first such a chart was compacted up to the limit. That hid its later facts, changed replayed evaluations and made its old lists fail.

| Option | Verdict |
|---|---|
| Load it whole | Over 1 GB of heap for a million facts |
| Copy it into segments over many entries | Not built. Reads need the old row meanwhile, and a timeline still needs every record. |
| An index of primitive arrays | Not built. It is a second implementation of the timeline's rules. |
| **Keep the row, read it in 32 MiB pages, and resolve a window of records per pass** | Chosen. `Timeline` decides each window, and a property test compares that with the whole. |

- A page far into the list took every earlier window: 17 to 60 s for a million facts, with C1 only and a load average over 40. A cursor now
  names its window, and a page takes 2 to 7 s. An offset that 0.1.0 issued is still that slow, and so, in one of three runs, were its old recommendations.
- A chart of 630 MB exhausted a 1 GiB heap. Two guesses were wrong: the decoder's copy and concurrent attempts. An allocation profile showed that
  Protocol Buffers 4.36 copies a native buffer even in `unsafeWrap`, so no released chart had ever stayed off the heap. The store now passes a `ByteBuffer`.
- Rules need all relevant facts at once, and weights are relevant. A replay of 0.1.0's entries therefore loads them all, which fits 1 GiB for a
  million. A limit there would change answers. Later evaluations apply the limits and flag the member.

| Left by 0.1.0 with nodes down, 1 GiB heaps, a167f6db, one run each | Until all three serve | First page of facts |
|---|---|---|
| 35 resends, two nodes down | 20 s | 2 to 5 s |
| A million readings, one node down | 46 s | 2 to 13 s, six at once |

## Where rows past a limit go

The source's quarantine is in the catalog, but only the partition knows that a chart is full. Rows in flight would need a
place in the partition in any case, so that is the only one. A marker fact per identifier flags the member, and follows splits.

Each identifier has a lower limit than the chart, so that a faulty scale cannot lock out the laboratory.

## The other limits

| Input | Options | Chosen |
|---|---|---|
| One record id under 10,000 patients | Fewer withdrawal markers would change `history=true` answers, and would still withdraw 9,999 real results. | 16 patients a record; further rows are quarantined. |
| 100,000 undermined actions | References instead of copies still grow with the actions. | The newest get items, then one per version, and the rest are counted. The scan streams, so its time still follows the member's history. |
| Swapped `sourceId` and `patientId` | Refusing every unregistered source would break enrolment before registration. | At most 64 in a request, and each source counts toward the link index's budget. |
| Many concurrent reads of one large chart | | A process-wide budget of heap; small charts skip it. |
| A page over 64 partitions | A byte limit per scan still returns one row, of up to 8 MB, from each. | Values are truncated, and only the row that ends the round is read again. |

## Result

`LopsidedInputTest` with seed 1, on a machine at a load average of about 20. No node exited.

| Input | Slowest sync of another tablet, ms |
|---|---|
| 35 resends of 16 MB | 52 |
| A million readings | 59 |
| 40,000 lines under 40,000 prefix retractions | 40 |
| 100,000 actions with 8 KB notes, then a retraction | 54 |
| One record id under 10,000 patients | 178 |
| 50,000 revisions, read 12 times at once | 24 |
| 300 quarantine items of 1 MiB | 522 |
| 10,000 reissues | 106 |
| 150 random steps | 2,241 |

The audit found two more: a version could cite a whole chart, and one batch could resolve 10,000 quarantine items of 1 MiB, which every catalog would load.

Seed 2 then found a batch that got no reply in 3 minutes. Each reissued row searched the batch and reloaded its patients' charts, and the limit on that work
counted records, of which a chart of many revisions has few. A batch now reads each chart once, and the limit counts revisions.
The same seed then passed; another tablet's slowest sync took 3.7 s.
