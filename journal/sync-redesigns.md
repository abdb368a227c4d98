# Pushed versions, fewer hand-offs and fewer objects

## Problem

Release 0.3.0 spent 4.3 ms of CPU on a sync with its share of the feed, against a practical floor of 1.3 to 2.0, and a storm's p99 was 37 ms against
a goal of 10. [Earlier work](apply-loop.md) had left four structural changes untried, which together were estimated to save 1.1 ms. **All four are now
built, and together they save about 0.1 ms at most.** [Later runs](sync-cpu.md#the-earlier-designs-alone) measured three of them alone on a cluster.

## Method

*Cluster* figures are from scenario `profile` at scale 0.15 and 1,500 syncs/s, on three nodes of an idle 32-CPU AMD EPYC machine. *One node* figures are from
scale 0.02, 300 syncs/s and 2,000 rows/s, on 4 CPUs shared with the generator on a saturated Xeon machine, where only counts are exact. Both have three alternating runs.

| Cluster, µs per sync | Total | Event loops | Virtual threads | Apply loops | p50, ms |
|---|---|---|---|---|---|
| Before (`0277c5ca`) | 4,442, 4,700, 5,106 | 1,471, 1,554, 1,673 | 472, 509, 540 | 583, 594, 680 | 19.1, 19.0, 20.4 |
| Inline commit (`588b106c`) | 4,405, 4,632, 4,920 | 1,451, 1,520, 1,600 | 466, 492, 513 | 562, 596, 635 | 18.9, 18.8, 19.5 |
| Recent rows (`6b250969`) | 4,710, 4,985, 4,955 | 1,713, 1,786, 1,769 | 274, 285, 279 | 638, 653, 674 | 20.8, 19.8, 19.8 |
| Partly parsed members (`bd19dc2a`) | 4,518, 4,979, 4,856 | 1,632, 1,769, 1,758 | 253, 281, 280 | 615, 674, 643 | 19.2, 19.9, 19.9 |

| One node | Before (`d2e38834`) | All kept changes (`0de9944a`), with renewals in between |
|---|---|---|
| CPU without the optimizing compiler, µs | 2,967, 2,919, 2,478 | 2,778, 2,880, 2,481 |
| Replies that read a store | 42% | Under 0.01% |
| Allocated per sync, with the feed, KB | 919, 917, 918 | 826, 809, 821 |
| Stage `parse`, mean, µs | 113, 135, 94 | 83, 91, 72 |

## Recent rows

A partition that writes a visited member's evaluation keeps the new and the replaced versions, and the facts that explain a withdrawal. Its own gateway looks them up,
and another node's gets those that the sync probably needs with the events. Beside a backfill 0.3 to 1.6% of the replies still read a store, and on five nodes 1.5%.

We had guessed that the reads were the cost. They were a quarter of the virtual threads' work on a reply; the rest was assembling it, which has only moved to the
event loops. The cluster's total rose by 1 to 8%. So did its apply loops, by 10%, although their work is unchanged, so part of that may be
drift or contention for the CPU's caches. On one node, the affected threads fell by 3 to 8%. The change stays for the storm, where it removes two hand-offs and the wait for a partition's queued
commits. **That gain was not measured.**

## Hand-offs

The leader now raises the commit index on the thread that received a follower's reply, which then sends the notice itself. That removes two of about 15 hand-offs, and
recent rows remove two more. The others separate threads that block: the log's writes, its state machine, and apply.

## Heads of fixed layout

Commit `bc292cca` caches each head as fixed slots that revalidation changes in place, and `3c83225a` reverts it. One thread decided 70,000 syncs of 8,000 devices on 180,000
members with four recommendations each, without a store:

| Heads | µs per sync and replica | Allocated, KB |
|---|---|---|
| Flat, decoded into records | 92, 96, 98 | 127 |
| **The same, without parsing the evaluation** (`44a5dbde`) | 89, 88, 96 | 120 |
| Fixed layout | 88, 91, 90 | 105 |

The stored event must still be encoded, and a head that changes its device or visits is rebuilt. A slot has 83 bytes where the flat form has about 15, and the flat form needs a second writer.

At the gateway, ordinary actions (`f1bd7a05`) and a member's identifiers no longer become messages. Demographics, visits, evaluations and conflicts still do.
[One history record per sync](history-layout.md#a-record-per-sync-in-the-node) was slower.

The benchmark also showed that a `ByteCache` dropped a generation at each growth, far below its limit, and so lost the heads that were read ahead first (`0de9944a`).

## Pauses

The goal of 5 ms is missed. Without a backfill, one node's mean pause was 4.1 to 8.0 ms. With one, each collection copied 11 to 21 MB and took 10 ms on average. That is about the size of the log's
cached segments; the survivors were not identified. Allocating less makes pauses rarer, not shorter.

ZGC paused for 0.03 ms, but allocated 22% more without compressed references, and its threads took 8% of a node with a 1 GiB heap. In one of two runs syncs waited for seconds. G1 stays; large heaps were not compared.

## Cost beside floor

Gateway and apply figures are shares of one profile of one node, with three times its replica's work. The others are thread totals of a cluster at 1,800 syncs/s on the standard
population (`c92b8306`, before these changes). Floors are for warm caches, from microbenchmarks and a prototype.

| Step | µs per sync | Floor |
|---|---|---|
| TLS handshake | 375 | 210 to 255 |
| Sockets, TLS records and HTTP | 280 | 90 |
| Decompress, parse and plan | 260 | |
| Assemble | 215 | |
| Render and compress | 240 | 190 with the two rows above |
| Sign | 40 | 24 |
| Log, three voters, in a profile of 0.3.0 | 485 | 100 to 250, estimated |
| Apply loops, three replicas | 585 to 750 | |
| Drain, flush, merge and scrub, with the feed's facts | 710 | 220 with the row above, without the feed |
| Virtual threads, bulk apply and recomputation | 715 | Not computed |

The gap is spread over every row. Removing all Java work on a sync from the gateway and the apply loops would save about 1.2 of 4.5 ms, whereas three times PostgreSQL's rate allows 1.6 in all.

## Not built

| Idea | Why not |
|---|---|
| Deciding a pending member's slice ahead of queued bulk slices | Beside a dense backfill, a tenth of the slices went to a worker, and `rows` was the slowest stage at the p99. Evaluation would have to run out of order. |
| One key of the action index per member and hour | It would save about 0.15 ms only where a device acts on the same members every few seconds, as in `capacity`. |
