# The chart in the package

**Problem.** In a user trial, a nurse offline saw a recommendation to stop a drug, but neither its dose, its prescriber
nor the member's other medications. This entry describes the gateway's cache of releases 0.4.0 and 0.5.0, which [the replicas' cache](charts-on-replicas.md) has replaced.

| Option | Cost | Result |
|---|---|---|
| Store a chart version per change | A write for most facts, also for members that nobody visits | Rejected without a measurement |
| Derive it on every sync | A read of all the member's facts per package | Rejected without a measurement |
| Derive it on reading, and cache it | Partitions report an upper bound of each watched member's last change | Chosen first, and too slow |

The chart is a pure function of the facts, the rules and the time, so the record of a package stores only that it had one.
A sync that requests no chart does none of this work. In the compact representation the chart is the last content of its
entry, which reuses digests and omission of held content.

## The first design failed under load

With charts, the standard population served 776 of 1,800 syncs/s, at 15.3 ms of CPU each against 5.5. Four causes, from the counters and profiles:

1. Every new fact invalidated a chart, and its derivation read and decoded the member's whole history. `capacity` changes about 2.2 of a sync's 20 charts.
2. One such chart moved the whole reply from the event loop to a virtual thread: 91% of the replies in a small run, 99% in the large one.
3. Every gateway prepared every device's charts, into a cache of a twentieth of the heap, which evicted those that it needed.
4. In `decade` at a tenth of its scale, a sync's CPU time grew from 10 ms in year 1 to 56 ms in year 10.

| Option | Outcome, by reasoning unless it has a number |
|---|---|
| Maintain a stored chart on every replica | 4,000 changes/s would write about 50 MB/s, and apply would parse facts. |
| Only make the derivation faster | It still reads the store, so the reply still leaves the event loop, and it still grows with the history. |
| Apply corrections to the cached chart too | Needs each record's revisions and the facts that it hides, which is the history. |
| **Extend the cached chart with new records; derive again after anything else** | Chosen. The partition pushes the new blocks, and a filter of 4 bytes per record tells new records from revisions. |
| Keep the cache as the only bound on the history's cost | A restart, an eviction or each correction would read ten years. |
| A checkpoint at a point in time | With a tenth of the rows being corrections, some record always spans that point. |
| A checkpoint of the summary | Every change of terminology would invalidate all of them, because it regroups drugs. |
| **A checkpoint of records: the 128 latest, and the older ones that can still be shown** | Chosen. It is an ordinary chart, so one summarizer serves all paths, and it holds under any rules. |

A gateway writes a checkpoint through the log, like a subscription's cursor, so replicas stay identical and no entry's result depends on it.
A checkpoint made from a damaged replica's answer (K17) would outlast that replica's repair, until the member's next full derivation.

All paths must give the same bytes, because a stored package derives its chart again. Simultaneous facts were ordered by arrival, which a checkpoint does not keep, so a hash of the record's id now orders them.
`ChartHistoryTest` compares the paths on random histories, and `ChartModel` checks them and `SimulationTest`'s packages against the manual's definition.

## Results

`profile` at scale 0.03, 100 syncs/s and 1,100 rows/s, every chart sent in full, one run each on four busy cores. Times are CPU µs per sync.

| | No charts | First design | Extension and checkpoints |
|---|---|---|---|
| Replies from the event loop | 100% | 9% | 93% |
| Event loops | 2,058 | 2,844 | 2,458 |
| Virtual threads | 367 | 3,574 | 387 |
| Reply, compressed bytes | 10,696 | 31,299 | 31,326 |

The cluster's total fell from 17.4 ms to 13.9, against 14.0 without charts; compilation and merging vary by more than the remaining difference.
In a profile, compressing the larger reply was over half of what charts add to the event loops, and extending and rendering them under a third.

`decade` at a tenth of its scale, one run each on shared cores, CPU ms per sync in years 1 to 10:

| First design | 10, 11, 24, 15, 33, 27, 36, 44, 41, 56 |
|---|---|
| Extension and checkpoints | 16, 12, 15, 18, 12, 11, 12, 10, 12, 10 |

### At full scale, it missed the goal

The standard population at 1,800 syncs/s beside 20,000 rows/s, every chart sent in full; one unchecked run each of `ba59c231` on a noisy host. The first design's column is from another run, without a consumer.

| | No charts | First design | Now, with one consumer |
|---|---|---|---|
| Syncs served per second | 1,800 | 776 | 1,666 |
| p99, ms | 53 | 40,953 | 3,411 |
| CPU per sync, µs | 5,089 | 15,316 | 7,084 |
| Of that, event loops; virtual threads | 1,567; 190 | | 2,150; 1,587 |
| Replies from the event loop | 99.9% | 1% | 64% |
| Collections in 30 s; mean pause, ms | 32; 12 | | 112; 22 |

**Wrong guess.** I blamed the 64% on overload and on a full heap, since the small run had the same number of changes per sync and 93%. But the generator corrects a row of the same batch, or of one that is
a multiple of 64 batches earlier. At 5 batches a second, most corrections arrived together with their originals. With the full run's 100 batches a second, the small run fell to 84%:
15% of the rows revise an earlier one, and each of those derived its chart again. Overload may explain the rest, because a refused tablet goes to a gateway that has none of its charts.

## Corrections without a read

| Option | Outcome |
|---|---|
| Keep the state before the recent blocks, and apply them all again | Not built: it stores the items twice. |
| Remember every record's revision | Not built: 29 bytes per record, and a retraction needs the facts that the record hid. |
| Mark a series that has hidden facts, and derive if one may reappear | Not built: the commonest correction moves a time backwards, so it would derive often. |
| **Remember the 16 latest records, and keep the candidates that only they hide** | Chosen (`RecentRecords`). A record with variants, a derivation, a dispute or a prefix retraction still derives. |

`ChartHistoryTest` compared 7,200 further random steps with the whole history, and fails without the kept candidates.

## The chart in columns

A reply encoded each item again, and then compressed 4 KB per chart. Twenty charts of the standard population, compressed alone at the reply's level:

| Form | Plain, KB | Compressed, KB | Compression, µs |
|---|---|---|---|
| One `Fact` per item | 80.5 | 22.7 | 249 |
| One shared part per item, and columns | 59.4 | 21.7 | 194 |
| Two shared parts | 40.6 | 20.4 | 169 |
| **Two shared parts, and times in seconds** | 38.4 | 17.9 | 159 |
| The same with decimal values | 36.1 | 17.4 | 168 |

The cache holds that form and the state without its items, so an unchanged chart is copied once. The first converter used the generated classes, and cost 2.6 times as much as the extension itself; it now costs 1.6 times.
Caching each chart compressed was not built: only the sync that is not incremental could use it, and no tablet does. No other setting of zstd saved over 13% of its time, and that one cost 10% more bytes.

One node at a fiftieth of the population, 150 syncs/s and 1,650 rows/s in batches of 15, every chart in full. Three alternating runs on a machine with a load average of 100 to 200:

| | 7c53d70b | Corrections | And columns | No charts, one run |
|---|---|---|---|---|
| Replies from the event loop, % | 83.9, 83.2, 83.3 | 98.5, 98.0, 98.4 | 98.5, 99.0, 99.0 | 99.9 |
| Event loops, µs per sync | 2,380, 2,796, 3,293 | 2,703, 2,404, 2,590 | 2,537, 2,603, 2,554 | 1,737 |
| Virtual threads, µs per sync | 636, 791, 933 | 612, 548, 605 | 593, 637, 640 | 480 |
| Reply, KB | 31.4, 31.5, 31.5 | 31.4, 31.4, 31.5 | 29.5, 29.2, 29.4 | 10.6 |

**The columns gain bytes, but no CPU time that these runs can show.** What a reply saves, the conversion for each change takes back. A whole reply shrinks by less than its charts alone,
probably because they no longer match the versions' evidence. The on-call download shrinks more ([figures](incremental-sync.md#the-on-call-download)). I did not measure the cache's entries; by their
layout, the kept candidates take most of what the columns save.

Tablets use the incremental sync and hold their charts (`syncs.client=incremental`, `syncs.heldVersionShare=1`). One run each, before and after both changes: replies of 5.9 and 5.6 KB, 2,021 and 1,804 µs on
the event loops, and 72% and 87% of the replies from them. The remainder are derivations.

## At full scale again

One unchecked run each of d9ea172a on the standard population, at 1,800 syncs/s for 30 s with one consumer. Without charts, 2,100/s held a p99 of 63 ms. **Neither column meets the limit of 100 ms.**

| | Every chart in full | Incremental, held charts |
|---|---|---|
| Syncs served per second; refused | 1,799; 0 | 1,440; 20,964 |
| p50; p99, ms | 25; 197 | 3,301; 7,542 |
| Replies from the event loop | 95.5% | 56.6% |
| CPU per sync; of that, virtual threads, µs | 5,671; 517 | 7,645; 2,126 |
| Collections; mean pause, ms | 70; 11 | 119; 22 |

Counting the reasons for derivations in the small run found two.

1. **Eviction.** A held chart was found by its digest, which did not delay the eviction of its state, so about 7% of the changes found none. A held chart now retains its state, and entries are padded to 1 KiB, so that
   most changes overwrite them. In one small run each, no state was missing afterwards, and the replies from the event loop rose from 86% to 95%. Both runs were overloaded.
2. **Late rows.** If a partition's rows are not pushed in time, its members' changes are unknown, and their charts are derived. That adds work exactly under overload, as does a refused tablet's move to a gateway
   without its charts. Neither is fixed.

Next: return a chart's changes with the read that replaces late rows, and let a cold gateway fetch a chart's state from the device's usual one.

## What the checks found

The history checker had no notion of charts. It now bounds each one by the rows that were certainly and possibly effective, and catches the planted bug `stale-chart`.
Requesting charts changed the core simulation's random sequence, and seed 49 then cited one fill that was coded as both a statin and a diabetes drug. A version does not record the class
of its gap, so that fill let a statin gap join a standing alert while a source was late. The check and the manual now allow that case.
