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
The slowest took 25 s. I did not find why. A merge or split makes a new version from older facts, which this measure would count as delay; a failed poll also waits up to 30 s.

HTTP/3 was not built.

## What failed

The app converted the 64-bit content tag as a time, which threw for about half of the tags. Each retry got the same tag, so those tablets never synced.
The browser tests found it. They now block the long poll unless they test it, because most act on an outdated package.
