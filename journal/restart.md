# Restarting under load

## Problem

The goal is a node that is ready 10 s after a crash, at 60% of the cluster's capacity. Release 0.1.0 took 22 to 81 s. **The goal is
still missed: 41 to 133 s on separate machines.** Most of it is replay.

## Changes

| Change | Why | Its own effect |
|---|---|---|
| A class archive (`d4120c5`) | Class loading took most of the time until the ports opened. | They open after a median of 3.4 s (2.5 to 5.1; 18 starts under load) instead of 4.2 s (3.9 to 5.2; 6 starts without load). |
| Stores open while the log recovers (`9efad48`), and native libraries load beside it (`7ae4368`) | Opening waited for a quorum and for the catalog's replay. | After a clean stop, replay starts 0.1 to 0.2 s after the catalog opens. Not measured without the change. |
| A busy node flushes every 8 s (`01e6e0b`) | 256 MiB are a minute of traffic on a slow machine. | 5,500 to 8,800 entries to replay, against 24,000 at 900 syncs/s on one machine. Flushing and compaction take 10% of a machine at 390 syncs/s; not compared with before. |
| No scheduled flush during replay (same commit) | Replay is hardly faster than the log, so every share of CPU counts. | Not separated. **It has a cost:** a node that crashes again repeats most of its replay, as n2 did below. Reverted in `4ff4d1e`, and not measured since. |
| Three replay threads per core (`ffa05c9`, removed by `7b69a7d`) | The four apply threads were a quarter busy, so we guessed that they waited for the disk. | None: they wait for a CPU. |

The archive is a static one with linked classes, built from the list of classes that the node itself loaded in its first 45 s.

| Alternative | Verdict |
|---|---|
| An ahead-of-time cache with method profiles | It needs a training run that ends, on the operator's JDK, or a pause of a serving node. One was built by hand (102 MB), but its comparison ran with debug logging by mistake and was not repeated. It remains the most likely remedy for the compiler's share. |
| `-XX:+AutoCreateSharedArchive` | It writes only at a clean exit, so the first crash finds no archive. |

The first archive was rejected at start because it named the `conf` directory. Classes of signed jars (Bouncy Castle and the
Corretto provider) cannot be archived.

## Trials

Three separate machines as in [Sizing](../docs/sizing.md), 20,000 rows/s, and a power loss that drops unsynced writes. The process starts
1 s later, and times count from then. The cluster's capacity was 400 syncs/s, so the first series ran at 98% of it by mistake.

| Syncs/s | Power lost by | Catalog opened, s | Replay starts, s | Entries | Ready, s |
|---|---|---|---|---|---|
| 390 | n3 | 5.6 | 9.5 | 7,621 | 62 |
| 390 | n1, under a profiler | 5.3 | 7.9 | 7,288 | 61 |
| 390 | n3, while n1 replayed | 6.1 | 9.7 | 6,034 | 84 |
| 390 | All, 12 s after that | 20 | 21 | 3,596; 4,634; 51,416 | 49; 57; 61 |
| 240, `ffa05c9` | n3 | 4.7 | 6.2 | 5,809 | 67 |
| 240 | n1, while n3 replayed | 4.6 | 7.4 | 5,546 | 47 |
| 240 | n2 | 7.3 | 13.6 | 8,752 | Not within 74 |
| 240 | All | 23 | 24 to 28 | 3,291; 34,286; 2,918 | 41; not within 89; 42 |
| 240 | All | 22 | 22 to 27 | 2,458; 43,242; 2,169 | 49; not within 89; 49 |
| 240 | All | 13 | 14 to 19 | 4,884; 45,684; 4,622 | 47; 133; 47 |
| 0 | None: a clean stop of all, no archive | 8 | 8 | 20 | 8.5 to 9.3 |

The check of both series found no violation in 48M verdicts. Their worst waits were 149 and 422 s: cold nodes drain a backlog slowly,
and in the second series had not done so by the next power loss. Before these changes,
three processes on one busy machine, with a twentieth of the population, were ready after 15.7 s.

## Causes

| Profile | Shares |
|---|---|
| The first 20 s, 62 CPU-s | JIT compilers 39%, apply 21%, refusing clients 12%, loading the link index 3% |
| The replay threads, 55 s after the start | Reading heads 57%, evaluating members inside syncs 18%, deciding actions 6%. The compilers still took 0.7 cores. |

A head is its member's latest event. Finding it is a reverse seek that reads a block of every sorted run, and 7,000 syncs touch most of
the 180,000 visited members. **Replay therefore costs what the working set costs, and a shorter log hardly helps**; more frequent
flushes even add runs. The next step is a checkpoint of the heads that is read sequentially, which was not built.

Every loss of all nodes followed a slow replay, for which the voters had kept the log. They read all of it before they elect a leader, which
probably explains the 13 to 23 s until the catalog opened. A loss of all nodes from a steady state was not measured.
