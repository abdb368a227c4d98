# The cost of a replication round

## Problem

A sync's budget gives the log 0.5 ms of CPU for three voters, and it took 0.78 ms in the prototype. Thread statistics showed 17 wake-ups per
entry at 3,600 entries/s. The profile was otherwise flat: `fdatasync` 15%, `epoll` 9%, `sendto` 6%, and nothing in Ratis's own code above 4%.

## Options

`LogBenchmark` with 3,600 incompressible entries/s of 4.4 KB, three voters on 2 cores each of one 8-core AMD EPYC VM, 25 s of warm-up and 8 s of
measurement. The variants ran in turn. CPU is process time, which includes 60 to 105 µs of the load generator, 25 µs of the tails and 45 to 165 µs
of the compiler. The disk's speed varied several times between runs, so the waits only show a direction.

| Variant | µs per entry | p50, ms |
|---|---|---|
| Before | 858, 853, 856, 917, 883, 822 | 1.5 to 7.9 |
| Only: one group in flight per node, with no wake-up for a submission that joins it | 811, 794, 817 | 1.8 to 2.1 |
| Only: a follower completes an append on the thread that synced it | 831, 786, 797 | 1.4 to 6.1 |
| Only: commit notices get no reply | 803, 772, 825 | 1.3 to 9.0 |
| All three | 708, 806, 811 | 1.4 to 3.1 |
| All three, and the leader holds each batch until the last has committed | 789, 636, 664 | 2.2 to 9.5 |
| All three, and groups 2 ms apart under load | 717, 678, 733 | 2.2 to 2.9 |
| **All three, and groups 4 ms apart under load** | **547, 864, 522, 775, 489, 553** | 3.3 to 11.0 |

A node spaces its groups only after one that had several submissions, so a storm of 300 syncs/s rarely waits. Holding every batch at the leader would
delay it too, so that stays at eight uncommitted entries; it was not measured together with the spacing. The two high runs of the last row also had its longest waits.

## Wrong guesses

- That one group in flight would batch enough. With a commit of 1.4 ms and 1,200 entries/s per node, groups stay small, and every hand-off
  that is removed only buys more rounds. Wake-ups per entry rose from 17 to 20.
- That the first runs, all near 1,000 µs, showed no gain. They had 18 s of warm-up, and the compiler took up to a third of the time.

Submissions stay separate Raft entries. Packing a group into one entry would save Ratis's work per entry, but
indexes would no longer be Raft's, which snapshots and truncation rely on. It was not built.

Entries now reuse their zstd contexts. A profile of whole nodes had put the one-shot calls at 110 to 200 µs per sync; the gain was not measured separately.

## Shared rounds

Spacing per node left three nodes with 750 rounds a second, and on 24 nodes none was busy enough to group. Nodes now send at multiples of a
period of the wall clock, chosen from the whole log's rate, so that spacing is gone. Whole nodes, 1,400 syncs/s beside the feed, half of the
standard population, on a busy machine. The period changed every 5 s within one run. CPU of the log's threads, µs per sync:

| Period | Raft's threads + connections, two samples | p50 of a sync, ms |
|---|---|---|
| 10 ms | 556, 580 | 20 to 46 |
| 20 ms | 411, 420 | 25 to 45 |
| 40 ms | 268, 353 | 42 to 59 |

Ticks alone were not enough: the leader replicated the first entries of a round while the rest arrived, with about 120 wake-ups per round.
It now holds the first entry for 2 ms, and readers wake once per commit. At 10 ms the same threads took 825 to 880 µs before these two changes,
in a separate run at 1,300/s. Longer periods would use up the 100 ms limit. The threshold was 900 entries/s at first, which a storm's backfill reached.
Rounds now start at 1,400 and end at 1,100, because by our estimate a faster backfill and its recomputation bring a storm to 1,100 in bursts. That was not measured.
