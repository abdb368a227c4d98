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
