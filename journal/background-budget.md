# One budget for background work

## Problem

Four mechanisms decided how fast background work ran, each with its own inputs: bulk credit from apply lag and compaction debt, replica copies
from those and CPU load, recomputation from a pause and a rate of appends, and idle threads from their elapsed and CPU time.

## Decision

One number, the *share*, falls from 1 to 0 as a majority's lag goes from 0 to 100 ms. A node's lag is the largest of its apply lag, its syncs'
wait and its compaction debt. Bulk credit is proportional to the share. Sweeps and copies stretch each step by it, down to a tenth of their speed.

At first it paced all recomputation. That fed back: slow syncs lowered the share, and more members were then evaluated inside syncs, which in one
profile cost as much as the driver. Members with a visit are now exempt.

| Removed | Why |
|---|---|
| CPU load, with two thresholds | It stood for the syncs' wait, which the reports now carry. |
| The rate of appends that defined a bulk load | A sweep now waits for 200 ms without new marks, for at most 2 minutes. |
| Idle priority for recomputation | With full CPUs it starved, and three replicas then evaluated inside syncs: 1.3 cores at 3,500 syncs/s. It would also hold a cached chart's lock. |
| Two kinds of slow idle task, with five constants | A task that takes n times 250 ms suspends idle priority until n² times its duration has passed. With 100 ms, a storm on a busy machine ran its backfill at normal priority. |

Idle priority stays for bulk batches, drains and compaction. It acts within a scheduler tick, which no report can, and
[lowered the storm's p99](sync-path.md#priorities) from 51 to 36 ms.

The removals were not measured one by one.

## Slow syncs as a second signal

On 24 machines the lag came too late. At 1,800 syncs/s on a quarter of the national population the share was 0 for long stretches, yet syncs went on evaluating
the members that the backfill had marked. Any share above 0 also allowed one batch on each of 24 gateways. Consecutive periods of one run, as the medians of each second's waits:

| Backfill | p50 / p99, ms |
|---|---|
| Paced by lag alone, six periods | 133 to 176 / 370 to 661 |
| One batch per gateway in every second interval of 100 ms | 75 / 133 |
| In every eighth, two periods | 61 / 110, 59 / 108 |
| Stopped | 58 / 107 |

`SyncDelayLimit` now scales the share so that 2% of all syncs take over 50 ms from submission to rows, and a share below an eighth becomes a duty cycle. Its floor is the third row.
The cost is a slower backfill wherever syncs are slow for another reason, such as distant voters. Pacing by the number of pending members with a visit was not built.
