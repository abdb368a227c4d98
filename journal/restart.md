# Restarting under load

## Problem

The goal is a node that is ready 10 s after a crash, at 60% of the cluster's capacity. Release 0.1.0 took 22 to 81 s. **The goal is
still missed.** The sections up to [Causes](#causes) describe a first attempt, which took 41 to 133 s on separate machines, and
[The cold process](#the-cold-process) the present design.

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

## The cold process

The guess above was that heads dominate. A profile of the whole process, from `kill -9` of all nodes at 700 syncs/s until ready, showed
that they are one cost among several. Both columns are one run on a busy machine, with 240,000 members, of whom 180,000 are visited.

| CPU-s of one node | `850be8c` | `8017f9e7`, at 900 syncs/s | Change |
|---|---|---|---|
| Event loops, mostly refusing clients at a TLS handshake each | 34 | 2.9 | New connections are held (`2462c9aa`) |
| JIT compilers | 31 | 28 | See [below](#the-compiler) |
| Reading heads | 9.3 | 1.4, and 2.6 of preloading | Preloading (`0c2813e6`) |
| Loading caches and the link index | 6.0 | 0.6 | Only when ready and without waiting syncs (`82af2b41`) |
| Ratis's checksum loop, in four passes over the log | Not seen apart | 5 | A thread decodes eight segments first, before the compiler has a queue. Its gain was not measured. |
| All | 125 | 62 | |

### Heads

| Option | Verdict |
|---|---|
| Write the cache to a file at each flush | About 25 MB/s per node beside the log's fsync, and RocksDB also flushes by itself, so the file could be stale. Not built. |
| A table of latest events | Doubles a sync's writes. Not built. |
| One merged iterator over sorted members | Still reads a block of every run per member: an estimated 6 CPU-s. Not built. |
| **Read the newest runs one after another** | Runs hold contiguous commits, so a member's first row is its head. It costs no write, and ends when new members become rare. |

Preloading misses packages that are more than three events old. It first gave up after 512 rows without a sync, and a burst then
still read heads for 2 CPU-s. We suspect a sweep of recomputations at the end of the newest run, and raised the limit to 4,096.

### Slow start

A node that is not ready performs 20 handshakes a second, for probes, and holds the other connections. Once ready, it releases them
into a window that grows from 8 syncs to twice its slots. Each phase lasts at most 30 s.

| Rejected | Why |
|---|---|
| Closing the connections, or not listening | A plain client returns after 100 ms, and the Java client backs off for up to 10 s. Not built. |
| Holding in every overload | A load balancer's probes would wait in the same queue. Not built. |
| Oldest first only (`2462c9aa`) | In a burst, reads waited behind every sync. Every other release is now the newest. |

### The compiler

Three nodes of one run, each with its own options, at 900 syncs/s. The first was the leader, which has more code to compile.

| `FreqInlineSize`, `MaxInlineLevel` | C2, CPU-s in all | Event loops, us per sync when warm | Apply loop |
|---|---|---|---|
| 325, 15 (the JDK's) | 46 | 731 | 228 |
| **100, 9** | 26 | 724 | 222 |
| 50, 6, and `InlineSmallCode=600` | 18 | 784 | 249 |

| Also tried | Result |
|---|---|
| No C2 for packages that run only at the start | Kept. They took 5 of its 13 s in the first 9 s, CEL's checker 3.4. Not measured apart. |
| An ahead-of-time cache with profiles of real traffic (114 MB) | C2 took 24 CPU-s through a burst instead of 27 to 28, and the other threads the same. |
| Also `SkipTier2IfPossible`, all classes initialized, and 35 idle seconds | We hoped for optimized code without traffic. C2 still took 10 CPU-s in the burst instead of 16, and the event loops no less. |
| One C2 thread | The burst took 19 s instead of 13, on a busy machine. |
| C1 alone, as a bound | 13 s as well: what the compiler saves, the slower code spends. |
| An archive with lambda proxies instead of linked classes | 2,400 fewer classes were generated, and the start was no faster. |
| Opening partitions before the catalog has caught up | Dropped. It showed no gain on a busy machine, and one of its runs failed a test. |

A simulation that began before the class archive existed never used it, because the choice was made once. It is now made at each launch.

### Results

Times run from `kill -9` until `cluster start` returns. Three nodes of 4 cores, beside 20,000 rows/s.

| Machine, population, build | Syncs/s | One node: ready, s | Worst wait, s | All nodes: ready, s | Worst wait, s |
|---|---|---|---|---|---|
| Idle, standard, `1171fd93`; not checked | 1,320 | 19.7, 20.1 | 0.58, 0.44 | 14.7, 12.7 | 59, 41 |
| Load average over 100, 240,000 members, `64d7bab6`; no violation | 900 | 19.5, 24.3, 25.6 | 3.9, 3.2, 39 | 14.6, 16.5 | 64, 42 |
| Busy, both populations; above that machine's capacity, not checked | 1,320 | 33, 36, 36, 41, 35 | | | |

In the first two rows, the second loss of all nodes came before the backlog of the first had drained, as did the second row's last single loss. In the
last two, devices skipped syncs that fell due while they waited. The last row's two runs ended early, because a fault began before the previous one had ended.

A single node on the idle machine listened after 3.9 s, opened its catalog at 5.3 s, began replay at 8.0 s and ended it at 18.5 s. It
replayed 38,000 entries, three quarters of them written after its crash, at 2.5 times the log's rate. A profile on a busy machine shows no dominant thread: the compilers
take a third of the CPU and the apply workers a fifth. So replay is not bounded by time, and a shorter flush interval could save at most a
quarter of it. After a loss of all nodes, the backlog drains only at the cold nodes' spare capacity.

| `burst`, 1 s after all nodes are ready; not checked | All done, s | As-of reads: p50; p99, s |
|---|---|---|
| Idle machine, standard population, `1171fd93` | 7.6 | 0.11; 6.7 |
| Busy machine, `708c668d` | 17.2 | 4.1; 14.7 |

The first took 29 ms of CPU per sync, where the goal allows 6; the compilers took 10 of them. With C1 alone, a third of the CPU loaded
versions, heads and caseloads. Saving those caches at a clean stop is the next step, but cannot reach 3 s without compiled code.

## A cold node's return

With the plain client, `failover` was slow for 9 s after the node had returned, with waits of 2.7 s. One successful `/ready` sends the cold node a third of the syncs for a second.
It held their connections until the clients' 2 s timeout, and a third of the retries came back to it.

The trials ran on a busy machine: 120 plain syncs/s, two warm nodes on two CPUs, and the returning one on a single CPU without a class archive. That is much harsher than `failover`, and the runs vary widely.

| A returning node, while the others have spare capacity | Worst wait after its return, s | Afterwards |
|---|---|---|
| Holds its connections, as before | 3.4, 4.3; 10.9 at 150 syncs/s beside the generator | A p99 above 1 s for 3 and 11 s; for the remaining 16 s |
| Closes those beyond a window of 8 syncs | 4.5, 8.7, 5.7 | No better. Eight cold syncs stalled the event loops for 2 s, and those loops also close the connections |
| Closes those beyond a window that starts at 1, and shrinks while a sync is older than 150 ms | 1.6 | Above 1 s for 4 s, and 0.3 to 1 s for 9 s |
| The same, once over 20 connections a second have arrived (`44620a5e`, reverted) | 2.7 | Above 1 s for 4 s, and 0.3 to 1 s for the remaining 24 s |

The last two rows are one run each. The last one's first wait came from the connections before the limit. The limit keeps a browser's or an operator's few connections from being closed.
A closed connection costs a plain client about 150 ms, and a third of its retries return, so a return still added waits. A 503 was rejected, because its `Retry-After` is at least 1 s.
A warm-up with synthetic syncs would remove the cause, and was not built: it needs a reply without a log entry, and so a second path through the sync.

**That change was reverted**, so a returning node holds its connections again. On a quiet machine, at 1,080 syncs/s, one run of each:

| Scenario | Before | With it (`d9ea172a`) |
|---|---|---|
| `failover`, plain client: slow period after the return; its worst wait | 9 s; 2.7 s | 9 s; 1.9 s |
| The same: worst wait of the run | 7.4 s | 5.5 s |
| `restart` of all nodes: ready; worst wait | 17.0 s; 20.1 s | 12.6 s; **42.0 s** |

Other changes lie between these builds. In that `restart`, some syncs of every second ended only with the load. The probable cause, which was not reproduced: gateways save actions before they are ready, so all three took
themselves for returning nodes. A closed connection counts in no node's wait, so each saw spare capacity in the others and went on closing, while the Java client doubled its delays.
The mistake was to try only the return of one node at a rate that closes connections. A second attempt must count closed connections as load.

## A start without replay

One node with 120,000 members and a class archive, on 4 CPUs of a busy machine, listens after 2 to 4 s and is ready after 4.5 to 9 s. That takes 12 to 17 CPU-s, of which the compilers have over half.
No method took over 0.2 s of theirs. The stores already open in parallel.

| Change | Ready, s | CPU-s until then | Verdict |
|---|---|---|---|
| An ahead-of-time cache with profiles of a start, instead of the archive | 5.9, 6.7, 7.1 against 8.9, 6.8, 7.0 | 14.2, 14.8, 14.8 against 16.7, 15.2, 16.1 | Not adopted. `jcmd AOT.end_recording` took 5.6 s on a serving node, so it needs a training process, for about 1 CPU-s |
| Lower compilation thresholds only for the ledger's and Netty's classes | 5.0, 4.7 against 4.8, 4.5 | 12.9, 12.0 against 14.8, 13.0 | Not adopted: no earlier readiness, and its effect on a storm is unmeasured |
| C1 alone, as a bound | 4.1, 4.4 against the same | 8.5, 8.9 | Compiler settings can save at most 0.7 s here |
| Reading the TLS key without Bouncy Castle's provider, which Netty loads from its signed jar | About 0.8 less, by the times of class loads | | Not built. The JDK reads only PKCS #8, and other keys work today |

A new leader also began its longest maintenance steps at once: the worklist's gauge and the decision report's totals. They took 7 to 12% of the CPU time of a burst after a start, in six runs.
A busy leader now defers them for 30 s (`fc6255a0`). In the first 4 s after a restart under load, they took 1.24 CPU-s before and 0.02 after, in one run each. No effect on the worst wait was shown:
two runs of each on three nodes had 15.5 and 15.6 s before, and 13.2 and 15.7 after, but nodes that share 4 CPUs count as quiet.
