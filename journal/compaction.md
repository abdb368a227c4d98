# Merging sorted runs by size

## Problem

A busy node flushes each store every 8 s, to bound its replay. At 700 syncs/s beside 20,000 rows/s, compaction took 920 µs a sync, twice as
much as the flushes. RocksDB's universal policy bounds the number of runs. Once large runs fill that bound, it rewrites the newest run
after every few flushes.

## Options

| Option | Verdict |
|---|---|
| A higher bound in the universal policy | Not built. By total size it doubles runs, which rewrites a byte log₂ times. By similar size it strands runs when the traffic changes, and then meets the bound again. |
| Blob files for events | Not built. Each value is compressed alone, and every flush leaves a file for ever. |
| Our own choice, through `compactFiles`: the output is 8 times the largest input | 12 runs on average for equal flushes, but 43 and 217 for log-normal sizes with a sigma of 1 and 2 |
| **The same, with growth × run count ≥ 10²** | Chosen: 11, 15 and 18 runs, and 2.5 to 2.9 rewrites over 2,000 flushes |
| Also a growth of at least 5 | 11, 17 and 42 runs for 2.3 to 2.6 rewrites, in a model of the policy |

A store without a flush for 30 s is merged down to few runs. Merges run at idle priority; one thread with a guaranteed share takes
those of 25 runs. RocksDB no longer stalls writes for its number of runs, so only the bulk budget reacts to a backlog. One weakness
remains: a starved idle thread keeps its store's merge lock, and that store's runs grow until it finishes.

## Measurements

One real partition store received 64 flush periods of a partition's share of 3,000 syncs/s and 20,000 rows/s, with sampled real events (before
their flat form). Three runs each, side by side on a busy machine; the third new one had a profiler attached. Charts then had a width of 6.

| | Merge CPU, ms a period | Latest event, µs | Chart, µs | Files |
|---|---|---|---|---|
| Universal | 74, 71, 65 | 89, 94, 78 | 21, 21, 21 | 10 |
| By size | 37, 35, 43 | 105, 111, 112 | 23, 22, 25 | 14 |

Draining and flushing took about 30 ms each in both. The charts' width became 10 with the [record filter](ingestion.md#the-live-feed-and-the-backfill);
that step was not measured.

Table options gained too little, in one run each of 32 periods:

| | Flush + merge, ms | MB |
|---|---|---|
| 8 KiB blocks, LZ4 (kept) | 29 + 29 | 125 |
| 16 KiB; 32 KiB | 28 + 27; 29 + 27 | 117; 112 |
| LZ4 acceleration 4; 12 | 26 + 32; 23 + 25 | 145; 188 |
| Uncompressed flushes | 15 + 32 | 169 |

We suspected write stalls behind the 6-minute run that had fallen behind after 100 s. That was not confirmed.

## A mistake that killed nodes

`compactFiles` writes one file of any size by default, and RocksDB buffers a whole file, uncompressed, to train its dictionary. Loading
24M members, the kernel killed 3 of 12 nodes at 16 GB. With 4 GB of values in one store, a limit of 64 MiB a file lowered the peak resident size
from 3.06 to 0.89 GB. Every earlier test store had been too small to show it.

## Thread priorities

The delay of a thread that wakes for 300 µs of work, beside two spinning threads on one CPU of a busy machine, Linux 7.3, one run each:

| The spinning threads | p90, µs | p99, µs |
|---|---|---|
| Ordinary | 3,029 | 8,712 |
| A time slice of 20 ms | 92 | 7,990 |
| Nice +10 | 49 | 3,306 |
| Both | 45 | 120 |

Flush and drain threads now have the long slice and nice +7; the gain of that on a cluster was not separated. We expected the same for the compiler,
bulk apply and recomputation threads to shorten `storm`. It did not: p99 28.7 and 28.6 ms, one run each on the standard population. Request
threads waited only 0.1 to 0.2 ms for a CPU. Without any backfill the p99 was 20 ms, and with it a node paused for 5 to 26 ms every 0.7 s or so.
