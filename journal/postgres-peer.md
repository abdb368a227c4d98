# The PostgreSQL peer

## Problem

The speed goals are ratios to a tuned PostgreSQL. A weak peer would make them meaningless, so the peer has to be the strongest one that we can build, on the same CPUs and data, with the same durability.

## Set-up

`benchmarks/compare-postgres` runs PostgreSQL 18.6 (conda-forge) as a primary and two standbys with `synchronous_standby_names = 'ANY 1 (*)'` and fsync, each pinned to 4 CPUs. The client runs on the other 20. It is a Java program on the simulator's own generators, so both sides get the same 30M facts, 3M backfill rows in batches of 1,000, device roster, hot members and arrival distribution. pgbench could not have reproduced those. Every verdict and package is checked, and the stored actions are counted afterwards.

## Results

Full size, on an otherwise idle 32-CPU AMD EPYC VM with one disk, commit `dd2ff8f`. The two schemas alternated, three runs each, in run order, with the median in bold.

| | `normalized` | `packed` (default) |
|---|---|---|
| Storm p99 with 4 backfill writers, ms | **76.5**, 67.7, 100.9 | 27.5, 21.9, **22.4** |
| Storm p50, ms | **22.1**, 20.0, 26.6 | 9.3, **8.4**, 8.3 |
| Backfill saved during that storm, s | **26.1**, 24.0, 26.4 | 17.1, **15.6**, 15.3 |
| Storm p99 with 1 writer, ms | not run | **19.9**, 18.6, 30.0 |
| Backfill saved during that storm, s | not run | **50.9**, 52.3, 45.9 |
| Syncs/s, 12 connections | 748, **734**, 604 | **1,160**, 1,201, 1,150 |
| Syncs/s, 24 connections | not run | 1,127, 1,221, **1,208** |
| Backfill alone, 8 writers, rows/s | **201,000**, 215,000, 176,000 | **258,000**, 261,000, 254,000 |
| Bytes per fact per copy | 136 | 127 |

A later series alternated with the ledger on a slower machine. The peer did 23 to 32% less there, so only
ratios within one series mean anything. The ledger's backfill ratio rose from 1.7 to 2.2 mostly for that reason: its own rate did not rise.

## Options

**Schema.** `normalized` has a row per action and per recommendation, and two indexes on facts. It was the first design. `packed` has a row per member and per member of a sync, with arrays, so a sync inserts about 25 action rows instead of 200 and locks about 25 rows instead of 70; one index on facts serves both deduplication and reads. The sync schema gains 1.6× in syncs/s, and the single index 1.3× in rows/s and 9 bytes per fact. The storm benefits from both, and their shares were not separated. `packed` is the default because it is stronger on all four figures; `--peer-option=--schema=normalized` selects the other.

**Concurrency.** With `normalized` at a tenth of the size, on a busy machine, one run each: 4, 6, 8 and 16 connections gave 410, 519, 452 and 434 syncs/s; 4, 8 and 16 writers gave 115,000, 129,000 and 118,000 rows/s. So each run tries a few levels and keeps the best.

**Which storm counts.** Taking the lowest p99 was the first rule, and it was wrong: it selects one writer, which defers more than half of the backfill until after the storm. The reported storm is the best one that saves the backfill within the 20 seconds, as the ledger must, or else the closest. All storms are in the report.

**Settings** (`postgresql.conf`; their separate effects were not measured): all data fits in 10 GB of shared buffers; `max_wal_size` and `checkpoint_timeout` are sized to keep checkpoints out of the measurements; the load's WAL segments are recycled on all three nodes beforehand; LZ4 WAL compression; no JIT, autovacuum or data checksums; prepared statements with generic plans; one round trip per sync.

**Fitting the comparison into an hour.** At first each of the ledger's three scenarios loaded its own cluster: nine loads of 4 minutes. Now the ledger loads once, and each run restores a copy (2.8 GB, table files as hard links) and measures the three scenarios on it in the peer's order, after the peer's warm-up of a fifth of a backfill. The peer is still loaded for each run. Keeping it between runs would let its tables grow by 13M rows a run while the ledger starts afresh, and restoring it would copy 46 GB, most of it the recycled WAL segments that it needs. Both sides therefore use one population, and the seed varies only the traffic.

## Wrong guesses

- We expected the busiest member's row locks to limit capacity. In sampled wait events (`packed`, 12 connections, a twentieth of the size, busy machine), sessions were on a CPU or runnable 26% of the time, in WAL locks and flushes 31%, waiting for a standby 16%, in buffer locks 12%, and on row locks only 7%.
- An earlier throwaway measurement, with 8 shared CPUs and a 1.5 GB WAL limit, gave about 600 syncs/s and a p99 of 146 to 677 ms at 100 syncs/s beside a backfill. The goals were set from it. This peer has twice that rate and a far lower p99; a tenth of its p99 is 2.2 ms.

## What favors the peer

- It does database work only: no TLS or new connection per sync, no JSON, rules or signatures. Package bodies are rendered in advance and do not reflect the sync's own actions.
- A fact arrives with its member resolved and its codes as integers. Nothing is recomputed, and no live feed runs beside the storm.
- Its syncs/s are closed-loop for 20 seconds, with no feed and no latency limit. The ledger's hold for 6 minutes at a p99 of 100 ms beside 20,000 rows/s.
- Its size is taken right after its indexes are built. Memory is not capped.

## What limits it

Only the primary's 4 CPUs do the work; the standbys replay. Not tried: huge pages, which need a kernel setting; `commit_delay`; sharding over three primaries, which loses the atomic sync; and `COPY` without a unique index, which is faster but stores every redelivered row.

## Compact bodies, and the highest rate

Against the compact representation the peer stores and returns bodies of a twentieth of our compressed reply. Both sizes run on one load, the
compact one first, as on the ledger. Full size, idle machine, the peer of commit `efe2a76`, **one run**. The bodies were then 600 bytes; they are now 500, since replies fell to 10 KB.

| Body | Storm p99, ms; backfill saved, s | 5 s probes at 8, 12, 16, 24, 48 connections | Best of two for 20 s |
|---|---|---|---|
| 600 bytes | 25.7; 22.7 | 1,319, 1,384, 1,519, 1,306, 1,202 | **1,395** syncs/s |
| 8,000 bytes | 28.0; 17.7 | 1,139, 1,202, 1,122, 964, 889 | **1,085** |
| 600 bytes, `commit_delay=200`, another load | | 1,258, 1,247, 1,243, 1,181, 1,250 | 1,355 |

The backfill alone ran at 243,000 rows/s. The earlier counts, 12 and 24, would have missed the best one. `commit_delay` gains nothing. The storm with one writer
is no longer run, because it never saved the backfill in time.

## The visit sync

The peer also has to store the findings, and to read each changed member's rule inputs and chart items. Its strongest form is the ledger's own design: both are
encoded in advance, in one row per member, and a sync returns them with the findings and facts that came later. It is one round trip and one commit. A renewal
reads the member's revision and one partial index, and writes nothing.

One CPU per node of a 2.8 GHz Xeon that other work shared, 240 devices, 5,400 visited members, no rows in `fact`, 6 connections. Runs of several seconds varied
twofold, so the variants took turns of 150 syncs on one cluster. The cells are the primary's CPU time per sync, in ms, for three series of 3,000 syncs.

| Rule inputs and chart items | Later findings | Series | Mean |
|---|---|---|---|
| **One row per member** | **Appended to the member's row** | 1.74, 1.60, 1.84 | **1.73** |
| One row per member | Read from the visits' rows | 1.90, 1.67, 1.86 | 1.81 |
| A row per item, by a covering index | Read from the visits' rows | 2.11, 1.93, 2.13 | 2.06 |
| Not read: the bound for reading them from a standby | Read from the visits' rows | 1.60, 1.59, 1.67 | 1.62 |

The standbys could thus save at most a tenth, for a second round trip, so they are not used. Slicing the decisions' arrays instead of filtering them gained nothing (1.72 against 1.71).

Besides the points above, these favor the peer:

- The client selects the rule inputs and chart items during the load, and nothing renews them. In a run, a member's later findings stay below the 8 KiB at which the ledger would.
- They have integer codes and no texts: 0.8 and 2.0 KB on average. The rule inputs end at 400 days, which is too short for `metformin-renal`.
- It returns them unmerged. No rule runs, so a finding writes no version, and a retraction is stored without a search for its finding.
