# The duration of the tests and of `smoke`

## Problem

On 2 CPUs, `./cireda test` took 14 minutes against a limit of 15, and `smoke` took 100 s against a goal of 60.
Concurrent runs on one machine also took each other's ports.

All figures below come from 2 pinned CPUs of a 32-CPU AMD EPYC virtual machine whose other CPUs were busy. The same
node start cost between 7 and 20 s of CPU depending on that load, so only side-by-side figures can be compared.

## Where the time goes

Both are limited by CPU, and little of it is the work being tested. In a profile of the nodes during `smoke`, request
handlers had 3% of the samples and applying entries 2%. The log's I/O threads had 23%, periodic tasks 12%, the C1
compiler 11% and class loading 9%. An idle node woke about 1,000 times a second and used 25 to 30% of a CPU, so three
idle nodes took almost half of the machine.

## Changes

| Change | Its own effect |
|---|---|
| C1 only in Maven and in every test JVM, the parallel collector in Maven, no bytecode verification in test JVMs | The modules before `cli` finished after 233 s instead of 389 s. Verification alone is 6% of a node's start; the others were not separated. |
| Test classes with their own cluster run before the shared cluster starts | `StartCommandTest`: 13 s instead of 34 s |
| C1 only in `cluster start`, `stop` and `status`, and on fewer than 4 CPUs in the simulator and its workers, which then also use the serial collector | In `smoke`: 19 s of CPU instead of 45 s in the simulator, 28 instead of 41 in the workers, 9 instead of 15 in the commands |
| A process builds only the subcommand that it runs | `cireda node --help`: 1.2 s of CPU instead of 2.2 s |
| 96 concurrent audit reads instead of 24, so that more share a barrier | The check of `smoke`: 17 s instead of 22 s, one pair of runs |

| Total | Before | After |
|---|---|---|
| `./cireda test`, one run each, not simultaneous | 17:10 | 13:19; 13:00 at a later commit with more tests |
| `smoke`, three simultaneous pairs, s | 101, 106, 120 | 84, 82, 101 |

`smoke` then still missed its goal. Of a 76 s run, starting the nodes and loading took 32 s, the workers'
start 10 s, the timed part 11 s and the check 20 s.

The short fault scenario takes 3 of the 13 minutes. It injects faults for 30 s, and each ends only when every node serves
again, so on these CPUs it reached only one or two of its six kinds of fault.

## Fewer JVMs in `smoke`

A cold JVM is expensive (`cluster start`: 8 s of CPU, `cluster stop`: 3 s, mostly class loading, Netty and C1), and `smoke` started
five of them besides the simulator and the nodes. The machine's load average was 60 to 190 throughout, and the same build cost
between 93 and 210 s of CPU, so the variants ran simultaneously on the same six CPUs.

| Variant, cumulative | CPU s, three runs | Gain |
|---|---|---|
| Before (`c8db0fd`) | 212, 253, 286 | |
| The simulator creates and stops its cluster in its own process, and stops it before the replay; the audit repeats no read on one node that it sends to all | 199, 239, 267 | 6% |
| The workers are threads (`workerProcesses: false`) | 164, 205, 210 | 14 to 21% |

The second row also contains other changes to the nodes. Of its parts, only the commands were measured alone: start, load and
stop took 83 and 89 s of CPU instead of 97 and 96. The threads shorten the preparation from 22 to 40 s to 5 to 7 s. Fault scenarios
keep their worker processes, and restart nodes from a child process, so their timing is unchanged.

| Alternating on 2 CPUs | Before | After |
|---|---|---|
| Wall s | 112, 97, 163 | 91, 73, 153 |
| CPU s | 153, 121, 176 | 128, 98, 142 |

In a quieter period, three consecutive runs took 52 s (after), 58 s (before) and 63 s (after). **The goal is therefore not
demonstrated**: `smoke` needs about a fifth less CPU, but the load of the other CPUs decides whether it ends within a minute,
and no run had an idle machine. About half of the remaining time is the start of three nodes. On a quiet machine the release later took 58, 64 and 61 s.
The whole test command took 9:14 on 14 CPUs with an empty Maven cache, and an earlier commit passed on 2 CPUs in 22:45 at a load average near 100.

c920fe7 took 25:24 on 2 CPUs that other work shared (load average 50 to 110), and 35 minutes of CPU. Two cases of `OperationsTest` failed,
both through mistakes in the test, which were then corrected.

## Tried and not kept

- **A class data archive** cut a node's start from 14.5 to 10.3 s of CPU. It needs a training run and a 7 s dump in every
  build, and 72 MB per JDK build. Over a whole `smoke`, an archive for the nodes saved 6% (207 against 221 s of CPU,
  one simultaneous pair), while training and dump cost 50 s of CPU per build.
- **Node flags.** The serial collector, small pages, higher compile thresholds, no allocator tuning and no leak detection
  each changed a node's start by less than the noise. The serial collector with default thresholds gave `smoke` 77 and 76 s
  against 78 and 91 s, but the fault test extends `smoke` and should keep the default collector.
- **The same flags again**, side by side. The serial collector with small pages: 254 against 232 s of CPU for `smoke`. For its
  start and load, three runs each against 88, 103 and 107 s: compile thresholds of 2 gave 95, 102 and 112; no huge pages or
  allocator tuning 104, 104 and 110; no bytecode verification 89, 98 and 102.
- **384 concurrent audit reads** instead of 96: 146 against 145 s of CPU. Each read of patient data commits its own audit
  record, so the audit costs over 3,000 log entries however it is scheduled.
- **Longer heartbeat, tick and poll intervals** would remove most of the idle cost. They were not tried, because they set the
  failover time that the tests verify.

## Ports

A port was checked, released and bound later, so another process could take it before a node started or while it was
down. A single port is now held by a bound socket that does not listen, which the kernel excludes from its assignments
(`ReservedPort`). A cluster's 100 ports are reserved by listening on the last, which no node uses (`PortRange`).

## Parallel modules, and feed tests in process

At 773292b1 the CI script took 27 minutes on 32 CPUs that other builds shared: 12 for the test command and 15 for the slow tests. Maven ran a module's tests only after those of its
dependencies, so `cli` started after 4.5 minutes. Every figure below is one run on a loaded machine.

| Change | Effect |
|---|---|
| Build and check once, then test `server`, `cli` and the rest in three Maven processes | `cli` starts after 2 minutes |
| Feed tests use one node in the test's JVM | `RecordFilingTest` 10 s instead of 38; `QuarantineItemTest` 8 instead of 37 |
| Alphabetical order, which starts the longest classes first, and nine JVMs for `cli` instead of six | Not measured alone |
| C2 for the nodes of `LopsidedInputTest`, together with a bound on disputed subsets | 338 s instead of about 650 |

A builder extension that starts dependent modules before the tests could not be resolved. Splitting `LopsidedInputTest` over several clusters would make it lighter, and was not done.

The search of partial dates' interiors took much of the gain back: `FactIndexTest` went from 8 s to over 200, and `SimulationTest` from 52 s to over 200. `core` is now the critical path.

Concurrent modules load the machine more, which exposed two races in the product:

| Symptom | Cause | Check |
|---|---|---|
| A request to a restarted in-process node was never answered | Netty's event loop can end without closing its channels, so the old connection stayed open | 2 failures in 49 runs before; 0 in 80 after |
| A handover failed for 60 s after a fault of 1.5 s | Ratis leaves a transfer pending if its request fails before the timeout is scheduled | Read in its bytecode, and [forced by a test](bugs/RC7-RC35-RC36-unconfirmed-fixes.md) |
