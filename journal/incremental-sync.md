# The incremental sync

## Problem

At a round trip of 300 ms, a cold sync made three handshakes and took six round trips when its keys were due. A download was all or nothing. An online
tablet learned of a critical result up to five minutes late, although each idle sync recorded all of its packages again.

## Who decides a renewal

A package's content comes from two places. The partition has the recommendations and decisions. Demographics, stale flags, ended deferrals and the chart are joined at the gateway.

| Option | Result |
|---|---|
| The gateway reads 20 heads after the commit | Not built: the commonest request would read 20 rows. |
| The gateway assembles the package again as of its time of issue | Not built: it reads old watermarks for each distinct time. |
| **The partition compares states, and the gateway a tag that the device echoes** | No reads. If only the gateway sees a change, the sync is committed twice, and the second record names the first as discarded. |

A head's pending mark and the catalog's invalidation time differ between replicas. That was harmless while both paths wrote the same event. A renewal writes none,
so the slow path tests the stored marks. The tag includes the signing key, or a renewed package would outlive its own key's revocation.

## Bytes

| Cost | Change |
|---|---|
| 60 version digests per request | The gateway omits a version that is older than the offered package. |
| The list of held packages in every stored record | A record refers to the last one with equal lists. |
| A watermark per source in each version and manifest | The 8 oldest, and in a manifest those that are behind |
| A zstd block of 128 KiB and a TLS record of 16 KiB decode only whole. | 8 KiB and 4,000 bytes |

## Measurements

`field` reduced to 100 syncs on one node of a saturated machine, one run per column, so 13 to 30 syncs per class: too few for a p99. The checker found no violation. Medians in ms.
All columns use the new transport, which opened one connection per sync, so its own gain was not measured.

| Class | 0.3.0's nodes and compact sync | Incremental | Its minimum | With charts | Their minimum |
|---|---|---|---|---|---|
| `lte` | 182 | 208 | 168 | 189 | 172 |
| `weak` | 567 | 580 | 537 | 591 | 562 |
| `rural` | 1,626 | 1,629 | 1,538 | 1,933 | 1,635 |
| `edge` | 7,736 | 6,168 | 5,812 | 6,693 | 6,338 |

A full sync acts on every member, so it renews nothing, and its packets shrink by only 2 to 6%. Single runs cannot tell the difference on `edge` from the luck of its losses.

| On call: 250 members on `edge`, 11 tablets | Packet bytes | Ratio | Median, s |
|---|---|---|---|
| No drop (a body of 250,531 bytes) | 289,006 | 1 | 37 |
| A drop every 30 s | 395,273 | 1.37 | 52 |
| The same with a send buffer of 48 KiB | 362,505 | 1.25 | 51 |

I had expected the repeated manifest and request to be the waste. More of it was the link's queue, which the sender had filled. Behind a load balancer, its buffer counts instead.

`online` reduced to 50 tablets of 20 members with charts, 200 sources and three nodes: an idle sync had bodies of 537 and 344 bytes, and stored 42.
The first sync after a change stores its lists.

## Signals

| Option | Result |
|---|---|
| Server-sent events or WebSockets | Not built: they need a second kind of exchange in both clients, and proxies may buffer them. |
| Partitions push to gateways | Not built: it needs subscriptions, and recovery of lost messages. |
| **A long poll with a cursor; each gateway scans an index twice a second** | Any gateway can answer, and a reconnection needs no sync. |

In a second reduced `online` run with merges and splits, 29 critical alerts reached their tablets a median of 140 ms after their newest fact, and the checker found no violation.
The slowest took 25 s. There were two candidates: a merge or split makes a new version from older facts, which this measure counted as delay, and a failed poll waited up to 30 s.

A third run, with three merges a second, logged each alert that took over 5 s. All belonged to a member that had just been merged or split, or was new to the tablet. The other 271 had a p99 of 2.7 s
on a saturated machine. The 25 s run left no such log, so this is the likely cause, not a proven one. The measure now omits those members. The first retry of a poll now waits up to 4 s, since
the 30 s could break the goal too.

`online` with 40,000 tablets on four nodes and 32 CPUs, 150 s, 20M facts, no violation: idle bodies of 567 and 354 bytes, 44 bytes stored, and 68 alerts with a p99 of 863 ms. The syncs' median was 6.8 ms
and their p90 2 s, with the generator as late. All tablets had connected at the start of the timed part, so the scenario now has a warm-up.

With 2,000 tablets on three nodes and four shared CPUs, a killed node delayed no sync by more than 205 ms and no alert by more than 5 s. After a restart of all nodes, syncs waited up to 19 s, and up to 2.6 s for half a minute more;
two alerts from the first seconds after it took 5 and 8 s. The generator was late too: `awaitNews` outlasted its timeout whenever a poll could not connect. It now returns at most 2 s late.

[HTTP/3](http3.md) has its own entry.

## The fourth round trip

With charts, the median was 1.16 to 1.3 times the minimum. A packet trace showed why: each TLS record of 4,000 bytes was flushed by itself, so a reply of 12.5 KB took 11 packets, and TCP's initial window
counts 10 packets of any size. One flush fills them. The real server and client with a stub route, 300 syncs per class, medians in ms:

| Class | Minimum | Before | After |
|---|---|---|---|
| `lte` | 173 | 231 | 180 |
| `weak` | 569 | 695 | 587 |
| `rural` | 1,664 | 1,931 | 1,726 |
| `edge` | 6,550 | 6,966 | 6,847 |

A reply of over about 13.7 KB still needs the fourth round trip. So does the varied population's, at 21 KB, which no zstd level brought below 20.6 KB.

`field` at a twentieth of its scale, with one node, no feeds and 250 to 320 syncs per class, on a saturated machine; one run each, no violation. Median, its ratio to the minimum, and p99, in ms.
All columns use today's Java transport. The last has zstd blocks of 32 KiB after the first 8, which saved 2% of the bytes; the machine was also less busy.

| Class | 0.3.0's nodes, no charts | No charts | Charts | Charts, larger blocks |
|---|---|---|---|---|
| `lte` | 194, 1.15, 1,479 | 192, 1.14, 264 | 215, 1.23, 339 | 196, 1.13, 264 |
| `weak` | 581, 1.07, 1,980 | 575, 1.07, 1,590 | 624, 1.09, 1,198 | 603, 1.06, 1,744 |
| `rural` | 1,649, 1.06, 3,698 | 1,633, 1.06, 4,213 | 1,964, 1.18, 3,897 | 1,787, 1.08, 3,861 |
| `edge` | 6,258, 1.06, 18,050 | 6,192, 1.06, 13,598 | 7,285, 1.11, 18,411 | 7,151, 1.10, 17,662 |

The p99s of `rural` and `edge` miss their goals of 3 and 12 s in every build. With the stub route they are the same, so they come from TCP's recovery of lost packets.

A first full run of `field` showed 1.56 times the minimum on `edge`. It ran at a fifth of the scale and the full rate, so each tablet was due every 5.3 s, and its syncs of 6.2 s waited for each other.

## The on-call download

250 members with charts on `edge`; 43 tablets without a drop and 53 with one every 30 s; one run each. Packet bytes are those of both directions, with headers and lost packets.

| Build | Body, KB | Packets, no drop | Packets with drops | Against the body | Median with drops, s |
|---|---|---|---|---|---|
| A send buffer of 48 KiB | 334 | 384 | 468 | 1.40 | 60 |
| The send buffer follows the link (7a3b45fa), at 1.5 or 2 round trips | 334 | 383, 385 | 463, 463 | 1.39 | 59 |
| The client's receive buffer follows it (the same commit), at 1.1 or 1.5 | 335 | 420, 427 | 510, 510 | 1.52 | 84 |
| **zstd level 7 above 1 MiB** | 304 | 349 | 440 | 1.45 | 56 |

The goal of 1.3 is met for the bodies (1.07) and against an undropped download (1.26), but not for packets against the body. Headers, acknowledgements and losses make that 1.15 before any drop.
A drop costs about 45 KB in flight, 20 KB of repeated content and lost compression context, and 11 KB for the handshake and the request.

I expected a smaller buffer to remove most of the 45 KB. I assume that the send buffer failed because the kernel checks it only between segments of up to 64 KB, and the receive buffer because the kernel drops what it
has already advertised room for; neither was traced. Even with only one round trip in flight, the ratio would be about 1.31.

On the varied population, level 7 shrank a download from 613 to 496 KB for 35 ms instead of 13. Level 9 gave 481 KB for 40 ms, and level 3 554 KB for 13 ms. A normal reply stays at level 1: level 7 saved 8% for 1.1 ms.

A later look found that the remainder after a drop was mostly under 1 MiB, and so got level 1. Every download of over 64 packages now gets level 7, and [charts are in columns](charts.md#the-chart-in-columns).
The two were measured only together. 60 tablets, one run each, no violation:

| Build | Body, KB | Packets, no drop | Packets with drops | Against the body | Bodies with drops | Median without; with drops, s |
|---|---|---|---|---|---|---|
| 9480b5c2 | 283 | 326 | 423 | 1.49 | 312 | 43; 55 |
| Both changes | 246 | 284 | 364 | 1.48 | 264 | 38; 48 |

The download sends 14% less, but the ratio stays. It is 1.07 for the bodies and 1.28 against an undropped download. Packets within 1.3 times the body leave 36 KB for a drop, and the second handshake and request (about 14 KB),
one round trip in flight (12 KB) and the repeated content (18 KB) already exceed that.

## What failed

The app converted the 64-bit content tag as a time, which threw for about half of the tags. Each retry got the same tag, so those tablets never synced.
The browser tests found it. They now block the long poll unless they test it, because most act on an outdated package.

One run of `visits` reported that a trace confirmed a recall one sync late. The package was 0.9 s older than that sync's reply, which fits a merge between the two commits of a repeated sync: the first saves the actions,
so they show no order for the second. The checker took them as that proof, and no longer does. The cause is inferred from the times, because the run's history was not kept; see [RC16](bugs/RC16-late-recall-confirmation.md).

## The CPU time of a sync without news

Three nodes on four shared CPUs, 200 syncs/s with charts on open connections, one run each, without the JIT compiler's time: 3.1 ms without news and 5.4 ms for a full sync. That is 58%, against a goal of 20%.
The gateway's part falls from 1.65 to 0.55 ms and the apply loops' from 0.63 to 0.35. Replicating the entry costs 1.5 ms in both, because at this rate few entries share a round. A renewal must be recorded before it is
released, so only batching can lower that part, at the cost of a delay. I have not built it.

At 400 syncs/s without news, one run took 3.3 ms each. The event loops and apply loops alone took 1.0 ms, which is already a fifth of a full sync, so batching would not reach the goal either.
