# The storm's slowest 1%

## Problem

The storm's p99 stayed between 34 and 46 ms while its median fell from 12.8 to 9.9. The goal is 10.

## Attribution

The report now has `tailBursts`, and counts each stage's samples above 10 ms. Two unchecked runs of `48021628` on the standard population, on 32 otherwise idle CPUs,
each after a restart from a loaded copy:

| | First (the host took 193 CPU-s) | Second |
|---|---|---|
| p50; p99, ms | 9.7; 52 | 10.6; 143 |
| The slowest 60 syncs | 13 bursts, the largest of 20 | 58 in one stall of 341 ms |
| Syncs with over 10 ms in `commit`; `rows`; `assemble`; `render` | 464; 109; 24; 15 | 441; 182; 70; 21 |
| Collections until reflected, and their mean pause | 44 of 11.4 ms | 47 of 10.5 ms |
| Longest time to reach a safepoint, ms | 39 | 15 |
| Nodes' utilization | 76% | 86% |
| Of that, merges; bulk apply; C2; recomputation | 12%; 10%; 8%; 8% | 16%; 9%; 8%; 8% |
| Backfill saved; reflected, s | 39; 50 | 30; 41 |

The slowest 1% is 0.2 s of traffic, so a few stalls decide it. About half of the first run's bursts coincide with a long safepoint. No safepoint explains the second
run's stall; the three nodes share one disk, which is the suspect.

## Wrong guesses

- **Admission holds the backfill back.** We had divided the CPU time by the 34 s until reflection, but `cpuMicrosPerSync` covers only the 20 s of syncs. The nodes are busy.
  In every local run that kept up, the budget's share was 99% or more.
- **Syncs wait for a worker behind bulk slices.** 99.7% of the slices are decided on the apply loop. On one node the others waited 0.3 ms at the median, and `commit` has three to four times as many slow samples as `rows`.
- **Rolling a segment stalls all voters.** Replaying its system calls took 2 ms.

## Priorities

One cold node on three CPUs of a busy machine, at 100 syncs/s beside a backfill. The threads' settings changed every 0.7 s within one run. The host took about a seventh of the CPU time, so the p99 says little.

| Background threads | The node's time for a sync: p50; p90; p97, ms | Batches saved | Mean time to a safepoint, ms |
|---|---|---|---|
| Bulk computations idle, compilers and periodic tasks at full weight | 3.5; 17.4; 37 | 431 | 1.8 |
| All at nice 7, with 4 ms slices | 3.1; 13.8; 31 | 682 | 1.3 |
| **All at nice 7, with 20 ms slices** | 2.9; 11.4; 30 | 646 | 1.0 |

An idle thread starves behind the other background threads, for up to 400 ms even when another of the node's CPUs is free, and every safepoint waits for it. In an earlier run, making
all of them idle gave the best median, and stalls of 100 ms in a request's parsing. Idle threads were therefore removed, [wrongly](#result). Periodic tasks and the planning of batches keep their weight,
[unlike in the experiment](background-scheduling.md#priorities). `5b02e3a3` also lowered the compilers once a node had kept up for 30 s. It was reverted: an idle node passes that test
while still cold, and cannot raise the priority again. Neither its gain nor that loss was measured.

## Changes

| Commit | Change | Evidence |
|---|---|---|
| `02eeb81a` | Merges wait during a bulk load, until they are twice as wide | Their share above |
| `9771104c` | Without syncs, recomputation uses every core | 10 s from saved to reflected, on half of the cores |
| `f8dd4e4e` | Purged segments are freed on another thread | Ratis deletes them between appends, at 2 ms each, on all voters together |
| `5567fcb2` | A submission waits for a group only behind four others | A sync waited for the commit of a batch, or for 4 ms |
| `b8147231` | No idle threads | See above |
| `bf4236cf` | Apply [overlaps its cache misses](claims-row.md#cache-misses-in-apply) | 14 µs a slice instead of 19 |
| `90abb77d` | A drain sorts in the ring, under its lock | The copy was 2% of the allocation |
| `fea9c4e8` | [Rounds](log-rounds.md#shared-rounds) start at 1,400 entries/s | An estimate |

One node on four CPUs of a busy machine, a fifth of the population, a backfill of a million rows, three alternating unchecked runs. The builds also differ by the pacing of the event feed's maintenance,
which took 4 to 5 µs a row before and explains the whole fall in CPU time.

| | `88ab51e7` | `9db5b540` |
|---|---|---|
| Saved, s | 7.6, 6.2, 5.8 | 6.1, 5.2, 6.2 |
| Reflected, s | 13.6, 11.5, 12.7 | 12.0, 9.4, 11.6 |
| CPU, µs a row | 38.6, 33.3, 37.8 | 35.6, 27.9, 32.9 |
| Of that, merges | 1.8, 1.3, 1.3 | 0.9, 0.6, 1.0 |
| Of that, recomputation | 8.8, 7.5, 10.0 | 11.6, 8.3, 10.1 |

Recomputation became more expensive, probably because it reads more runs and shares cores. Merges were a far smaller share here than on the standard population.

## Result

`ba59c231` has the first five changes above and the compilers' lower priority. One unchecked run each, on the 32 CPUs, whose host took 20 to 370 CPU-s a run.

| | Before, five runs | `ba59c231` | With a 10 GiB heap |
|---|---|---|---|
| p50; p99, ms | 9.7 to 10.6; 34 to 143 | 14.8; 54 | 16.9; 57 |
| Backfill saved; reflected, s | 25 to 39; 34 to 50 | 21.2; 29.7 | 20.1; 32.5 |
| Merges, ms a sync | 3.2 to 5.6 | 1.3 | |
| Collections, and their mean pause | 44 to 47 of 11 ms | 40 of 10 ms | 22 of 14 ms |

`backfill` alone was then saved in 10.1 s. Half of the storm's slowest 1% fell in its first instant.

- **The local experiment misled us.** Without idle threads, the batches kept the nodes 91% busy, and the threads that apply slices for a waiting reader took three times as long. The sync's wait
  outranks the backfill's rate, so a gateway's bulk computations are idle again. Drains are not. The median's rise was not attributed to one change.
- **Deferring merges for a whole load was a mistake.** In a hold of 1,800 syncs/s after the population's load, merges took 1.1 of 5.1 ms a sync, against 0.2 before merges were paced. They now wait for at
  most 40 s of a load, after which all threads take the due ones. How much of the 1.1 ms came from the pacing itself is unknown.
- **A larger heap halves the collections and gains nothing.**

The two corrections have not been timed. **The goals are missed.** With 12 cores, saving the backfill in 10 s beside the syncs allows about 31 µs a row, and the nodes spend over 50.

## Not built

| Idea | Why not |
|---|---|
| Less allocation per row | A row allocates about 14 KB on one node, in pieces of at most 1 KB. The cheap removals add up to 8%. |
| A larger young generation in the same heap | The caches need the rest, so we expect marking to run continuously. Not measured. |
| Skipping the outline pass of a pending member's chart | It would save 5% of a backfill's recomputation, where 84% of the evaluations change something, and cost a live feed, where fewer do. |
