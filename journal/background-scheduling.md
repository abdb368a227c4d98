# Keeping flushes, merges and recomputation away from syncs

## Problem

In a profile of a hold, all stores merged together about every 90 s, on 1.0 to 1.4 cores, and the p99 of those periods was 73 to 133 ms instead of 44 to 58. In a storm,
waiting for a CPU was a quarter of the slowest syncs' time. Putting every background thread on `SCHED_IDLE` lowered the median from 15.0 to 9.5 ms.

## Flushes and merges

| Option | Verdict |
|---|---|
| A random delay, or an early first merge | Not built. Either spreads the first tier of merges, but the second tier, with ten times the bytes, still falls within one period. |
| **A merge width per store, from 7 to 13** | Chosen. Stores drift apart in every tier, without state. |
| RocksDB's rate limiter | Not built. It limits bytes, whereas the bursts were of CPU time, and a fixed rate would also cap a backfill's flushes. |
| **One thread merges for a quarter of its time; others join at 1.5 times the width** | Chosen. A backlog removes the pacing by itself, at the price of more runs for reads. |

Flushes were staggered only at first. A late flush scheduled the next from its own time, so the stores that one burst had made late together stayed together. They now keep their phase.

## Priorities

Drains are no longer idle, and [removing idle threads altogether](storm-tail.md#result) was tried.

An idle thread has three thousandths of an ordinary one's weight and cannot raise it again without privileges. Bulk apply holds its partition, and an evaluation holds cache locks that
the apply loop needs, so neither may be idle. [A long time slice](compaction.md#thread-priorities) lets a waking request preempt a thread without reducing its share.

| Threads | Setting | Why not lower |
|---|---|---|
| Decoding and encoding of backfill batches, sorting of drains | Idle, as before | |
| Evaluation, scrubbing; flushes and merges as before | Nice +7 and a 20 ms slice | They hold locks |
| Bulk apply, planning of backfill batches, periodic tasks | A 20 ms slice | They wake virtual threads, and a carrier that they start would inherit a nice value |
| Compilers, concurrent marking | A 20 ms slice | A restarted node is slow until its code is compiled |

The slice needs Linux 6.12. This is weaker than the experiment with `SCHED_IDLE`, which also makes the scheduler prefer those CPUs for a waking thread.

## Measurements

See [each design alone](sync-cpu.md#designs-2-3-4-and-8-alone).

A quarter of a thread was too little. In six minutes at 2,100 syncs/s, each node's merges took 0.25 cores, so they ran only when late. Waiting saves little, because each flushed byte is merged once in any case. `7c53d70b` allows half.

## Idle threads only while nothing else competes

Release 0.5.0 moved a gateway's bulk decoding from `SCHED_IDLE` to nice +7, because [other processes starved it](bugs/RC29-recovery-on-starved-cpus.md) and every safepoint waited. That added about 2.7 ms to a storm's median.

| Option | Verdict |
|---|---|
| Raise a starved thread's priority | Needs privileges, and a Java watchdog would itself wait at the safepoint. |
| Leave the idle threads after a slow task | What 0.4.0 did. The first slow task is the damage, and each retry repeats it. |
| **Use them only if other processes took under a quarter of the node's CPUs in the last 0.2 to 1 s** | Chosen (`CpuContention`). The node's own threads cannot starve them, since those stop at a safepoint or block on the lock. |

`storm` on three nodes of 4 CPUs, with a quarter of the population, the whole backfill and 6,000 syncs; three alternating unchecked runs:

| | Median, ms | p99, ms | Backfill reflected, s |
|---|---|---|---|
| Nice +7 (`27a2587c`) | 21.1, 15.0, 16.1 | 106, 50, 57 | 36, 27, 31 |
| By contention (`2a3b0fe0`) | 13.2, 12.2, 10.7 | 43, 43, 38 | 30, 29, 24 |

The longest pause of a process with two threads of allocating tasks, beside eight busy loops on its four CPUs, in two runs of 6 s:

| Threads | The loops run from the start | They start at once, later |
|---|---|---|
| Always idle | 1.9 s, 1.1 s; at most one task ended | 2.8 s, 2.3 s |
| Nice +7 | 80 ms, 93 ms | 41 ms, 45 ms |
| By contention | 49 ms, 49 ms | Not measured: other load on that host kept the idle threads unused |

**A risk remains.** A task that is running when other processes suddenly take every CPU pauses the node once, presumably as in the first row. Only processes of the node's own scheduling group can do that,
so the systemd unit now gives it a group of its own, as a container has. That setting was not tested.
