# Admission

The sections up to [Restart](#restart) describe release 0.1.0. [Priorities and turns](#priorities-and-turns) replaced its mechanisms.

## Problem

What the log orders must be applied, so a request can be refused only before it is submitted. In the
research measurements, PostgreSQL's sync p99 rose from 16 ms to between 146 and 677 ms beside a backfill,
and Ratis's small entries went from 1.9 to 19 ms beside four 256 KB entries. The field reports add a retry storm
and one user who starved all others. So the gateway needs priorities, fairness and bounds, and its 429
and 503 must mean that nothing was applied.

## Options

These were compared by reasoning and by deterministic tests, not by timing. Only the chosen design was built.

| Question | Rejected | Chosen |
|---|---|---|
| Queues | One priority queue: a full queue of batches has already taken the memory and workers that a sync needs. | A lane per class with its own queue, workers and bytes. A lower lane keeps at least one worker, because refusing the whole backfill is no gain. |
| Rate | A token bucket per source needs a figure that depends on the hardware and the row mix. | Limits on concurrency, and for the backfill the credits that follow replica lag. A batch waits up to 5 s for them, since a refused one must be uploaded again. |
| Fairness | A fixed cap per client: too low for one bulk loader, too high for 40 sources at once. | Round-robin, and a dynamic threshold: a client may queue as many requests as there are free slots. |
| Memory | Reserving `Content-Length` from the headers: clients that send only headers would hold the whole budget. | The declared length is checked but only buffered bytes are charged. When the budget is needed, transfers older than 2 s are aborted, oldest first. |
| Slow links | A short transfer timeout fails a rural tablet even on an idle node. | The same eviction, so slowness costs nothing until somebody needs the memory. |
| Threads | Everything on virtual threads: they are not preempted, so a 10,000-row parse would hold one of four carriers. | Large batches on platform threads, socket I/O on event loops, the rest on virtual threads. |
| Live or backfill | By source kind: a lab's replay of a year is a backfill too. | By declared size, which is known before the body is read. |

## Mistakes found on the way

- The first abort path chose between "answer 503" and "close" by whether the reply had been written. A
  process paused for 2 s between executing a request and writing its reply could then have answered 503
  for a committed write. It now depends on whether the request started executing.
- Vert.x's `HttpConnection.close()` first flushes, so it never closes a connection whose peer has
  stopped reading. Eviction closes the Netty channel instead.
- A failure inside a write handler may come after the commit. Leaving that to each handler failed once
  ([fault verification](fault-verification.md#failures-and-fixes)). `CommitScope` now records every entry that
  a request submits, and the gateway turns any 429 or 503 into 504 once one was admitted or is unknown.

## What was seen

Three nodes, 60,000 members, 800 devices, 200 full syncs/s beside 1,000 rows/s, on a shared 32-core machine.
Neither run was checked against the model, and their waits mostly measure the competing load.

| Load average | Hedge delay | Syncs finished | Refused share | Attempts per sync | p50 / p99 |
|---|---|---|---|---|---|
| 174 | 400 ms | 8,000 of 8,000 | 3.3% | 1.9 | 7.0 / 19.3 s |
| 87 to 139 | 10 s | 9,000 of 9,000 | 0 | 1.0 | 56 / 307 ms |

In the first run, hedged copies nearly doubled the attempts on nodes that were already starved of CPU.
A gateway cannot see that another one is serving the same sync, so only the client can limit that.
The lane sizes are first guesses and have not been tuned.

## Recovery from overload

Recovery took 39 to 48 s. The guess was that refused handshakes ate the CPU. The event loops took only 12 to 18% of it; the
larger loss was a queue that admission could not see. Two event loops competed with about a dozen busy
threads and got 0.3 to 0.5 core, so thousands of connections waited 2 to 13 s for their handshake. Each was
hedged twice, and 22% of the syncs that the nodes executed were duplicates.

| Change | Reason |
|---|---|
| `Retry-After` is a turn in a virtual queue (`RetrySchedule`), and clients add at most 1 s of jitter | A fixed 5 s made the refusal rate proportional to the fleet, and jitter and back-off of up to 15 s left a long tail. |
| Under overload the sync queue holds 0.1 s, otherwise 1 s | At 0.5 s, every admitted sync was close to being hedged, yet the burst after an election was refused. |
| Of the attempts that are connecting, only the first sends; after a 429, hedges wait four times as long | Duplicates |
| An event loop per core, and every lane yields while a loop is 0.1 s late | The hidden queue |
| The backfill waits 1 s between batches while syncs queue | It had kept 20,000 rows/s during the overload. |

Three 8-core VMs with each node pinned to 4 cores, a 3 GiB heap, a 3 GiB budget and a 9 GiB cgroup; 240,000
members, 19M facts and 8,000 devices; 3,000 syncs/s from two 8-core VMs, then 300. Those were about half busy, but
saturated in the first seconds. Capacity was not searched; 300 syncs/s beside 21,000 rows/s had a p99 near 100 ms, so
this is about ten times capacity. One run each, in this order on one growing cluster.

| Build | Overload, s | Served/s: mean, plateau | Duplicates | Plateau reached, s | Drained, s | Worst wait, s |
|---|---|---|---|---|---|---|
| 6fc0e1b | 120 | 532, 560 | 22% | | 21.1 | 130 |
| With the changes above, except yielding to the loops and the backfill's wait before the first refusal | 60 | 569, 660 | 4% | 30 | 15.5 | 73 |
| Also the store's write ring and device affinity | 120 | 594, 690 | 0.7% | 30 | 13.8 | 93 |
| Also yielding, Shenandoah, `flushIntervalMiB` 256 and a return to the preferred gateway | 120 | 542, 560 | 0.5% | 10 | **19.0** | 125 |

The changes within a row were not measured apart. In the last two rows, waits were normal again after 14 and 18 s;
in the first, syncs were still refused after 20 s. **The last row is worse and its cause is not known.** Collection took
15% of the CPU samples instead of 3%, the cgroup limit was reached on all nodes (resident memory 7.5 GiB, the rest page
cache), and the whole loss was on one node, which had been the fastest. That build was not repeated with G1 on these machines.

The history of these four runs and the two failover runs below was checked: the recovery limit was the only violation.
No node died and every tablet finished.

On these machines the goal of 10 s is missed. The backlog now drains at the plateau rate until it is empty, so what is left is
throughput: 7,100 waiting syncs and about 2,300 new ones, at 690 a second. On VMs with only 4 cores, where the
network tunnel took a quarter of them, the first two builds served 289 and 246 syncs/s (over 120 and 60 s; plateau
290 and 410) and drained in 43 and 32 s.

On the reference cluster, with G1, the same heap and budget, an 8 GiB cgroup and the standard population, commit `d63fe4b` was offered
4,000 syncs/s, five times its capacity of about 800. It served 1,287 a second, and the backlog of 6,213 syncs was gone after 5.4 s (one run, checked).

Not built:

- **Closing connections before the handshake.** It carries no `Retry-After`, so the client tries the other nodes at once.
- **Strict turns.** A returning client is refused again with a probability of about a half, so the worst wait is most of the
  overload. First attempts already give way; a signed turn would make it first come, first served.

## Busy, cold and cut-off nodes

A first attempt carries `Prefer: fail-fast`, and a node refuses it at once if syncs are queueing or slow there, if it is
behind, or if it has more in progress than 2 plus one for every 32 that it has served. The header spares nodes from knowing
each other's load, and a client with one gateway is never turned away. While the log stands still nothing is diverted, or an
election would send clients to the dead leader. A node that has heard neither an entry nor most voters for 0.3 s is not ready;
before, it took clients for 3 s.

Same machines, 300 syncs/s beside 21,000 rows/s, faults of 5 s about 15 s apart. There was no run of 6fc0e1b beside these.

| Fault | Worst wait, s | After diverting from a node that is behind, and the earlier backfill wait |
|---|---|---|
| Follower cut off | 1.03 | 0.98, 1.06 |
| Leader cut off | 1.69, **4.25** | **2.55** |
| Leader paused | 1.20 | **5.33**, but it began as the previous cut-off healed, with only one node current |
| Follower paused | **1.94**, on the node itself as it resumed | |
| Leader killed | 0.99 | |
| It returns, cold | 0.95 while it starts; 0.66 once it serves | |

The histories show two ways to a wait near 3 s, either of which explains the earlier 3.29 s; that run's history was not kept.
The second hedge comes after 2.7 s, so two stalled gateways cost that much; a cut-off node now refuses. And two nodes that
take over the load of three can saturate: the hedge waits out the queue, gets 429, and loses 1 to 1.5 s each time. The 4.25 s was
that. It remains, and serving hedges ahead of first attempts is the next thing to try.

## A leader that is cut off

On the reference cluster this cost 4.5 s, against 0.8 to 1.2 s for a kill or pause. The guess was the overload controller: one refusal marks a lane
overloaded for a second. A table of every attempt by start time showed otherwise: at the fault, even new client connections to the majority took 5 s.

The simulator's proxy told nodes apart by scanning `/proc/net/tcp`, once per connection, on virtual threads, and only once a partition had begun. The scans held all
carriers, so the first partition of a run stalled all traffic. A second partition found the owners cached, which is why followers had looked fine.

`storm` on 240,000 members and 19M facts, with the leader cut off for 8 s. Other work kept the host's load average near 100, so the median wait
before the fault was 30 to 70 ms instead of 12. These histories were not checked.

| Change | Worst wait, s | Refused syncs |
|---|---|---|
| None | 13.5 | 2,380 |
| Scan at accept, on a platform thread (63f0b86) | 5.6, 6.8. The election took 0.4 s, and the new leader's first connection then waited 1.4 s for a scan. | 1,911, 2,228 |
| Nodes connect from their own `bindHost`, so the proxy needs no scan | 2.3; then 4.0, 1.3, 1.8 | 1,660; 2,118, 956, 1,365 |
| No diversion for 3 s after a stall of the log, alternating with the last three | 1.7, 2.2, 2.0 | 965, 1,606, 919 |

The last change stops two equally busy survivors from passing first attempts to each other, at a handshake each. Its gain is within the noise of these runs;
it was kept because no run with it fell into the 429 regime, as the 4.0 s run did. The partition itself is as strict as before, which the author of the
fault check confirmed by reading.

On an idle reference cluster with the standard population, `98ec228` then had worst waits of 1.03 and 1.33 s, checked.

## Restart

After `kill -9` of one idle node, it served after 25.8 s: 8 s until its catalog was current and 17 s of replay, in which
the JIT compiler took a quarter of the CPU. Under the load above it took 41.6 s, 30 s of them replay.

| `flushIntervalMiB` | Replay after all nodes were killed, s | CPU-s of flush and compaction over 5 minutes with an overload |
|---|---|---|
| 512 | 11.5, 14.6 | 87, and 99 without flushes |
| 128 | 2.0 | 130 |
| 256, the new default | About 3 on two nodes, and over 4 on the third | Not measured |

The first two rows are different nodes of one run, so the cost, 2 to 3% of a node, is rough. The remaining 10 s are the JVM's
start (4 to 5 s), the election and the log's own replay. Waiting for a peer to confirm the digests added 0.5 s, or up to 10 s
when all the peers were still replaying.

## Priorities and turns

The lanes had grown a shedder, a retry schedule and three deferral timers, and still failed in three ways. Slow uploads evicted each other
after 2 s, oldest first, so the one nearest to done always lost. A refused client lost its position. And unscheduled access yielded to syncs.

| Question | Rule |
|---|---|
| May it start? | While fewer requests of its own and higher priorities run than its priority has slots, or within an eighth of them |
| Who is next? | The client with the earliest turn, which is the time of its first unserved request |
| Is it refused? | If its turn is over 1 s after the latest one served. That distance is its `Retry-After`, up to 4 s. |
| Who gets memory? | An upload that lasts over 0.5 s reserves its whole body from three quarters of the budget, or is refused then |
| Is it sent elsewhere? | If the median sync here has waited 50 ms plus four times the peers' median, and the peers are not busy |

### Slow links

Tablets upload 74 KB at 50 kbit/s, start within 8 s, honour `Retry-After` and give up after 90 s; one fast tablet syncs meanwhile. Their actions cite
no real package, so the replies are small. Three local nodes with 1 GiB heaps, at a load average near 50. One run each.

| Build | Tablets, gateways | Finished | Last, s | Fast tablet: refused; p50 / p99, ms |
|---|---|---|---|---|
| 0.1.0 | 6,000, 3 | 3,719 | 103 | 0; 14 / 122 |
| 4d6c872 | 6,000, 3 | **6,000** | 50 | 0; 15 / 151 |
| 4d6c872 | 2,500, 1 | **2,500** | 40 | 0; 13 / 75 |

In the unit test, a wave of returning slow clients filled the last quarter during their first 0.5 s and locked the fast one out. A client that
was refused as slow now reserves at its headers.

### Overload and burst

An idle 32-core machine, three nodes of 4 cores, 1.2M members, 8M facts, 8,000 devices, the compact representation, and 20,000 rows/s in the overload.
It lasted 20 s, after 25 s of warm-up on new processes. Three alternating runs; the histories were not checked.

| Build | Served/s | Attempts per sync | Backlog gone, s | Worst wait, s |
|---|---|---|---|---|
| 0e84300 | 1,360, 1,375, 1,513 | 3.5, 3.3, 3.4 | 19.3, 15.4, 14.7 | 29.9, 30.7, 21.5 |
| e44500e, with the four changes below | 1,459, 1,515, 1,454 | 2.9, 2.9, 3.1 | **19.0, 21.1, 19.5** | 21.6, 21.5, 21.9 |

The four were not measured apart:

- Up to 1,450 connections per loop waited in the kernel, where admission cannot see them. A loop now accepts 64 at a time instead of 16. On a busy
  machine that queue still reached 2,000.
- A connection that its client closed while it was in that queue no longer costs a key exchange.
- One node sent 8,286 syncs elsewhere while serving 9,619. Nothing is now diverted to peers that are busy.
- The wait was measured from the turn of the oldest queued request, so one returning client gave every newcomer a long delay. It is now
  measured from the latest turn served.

The last was expected to end the long tail, and did not: new syncs were fast again after 3 to 4 s, while refused ones stayed away for 19.
Bounding the delay by the number of refused clients and a measured rate raised the refusals per sync in the unit test's model from 1.0 to between 1.5 and 1.9,
and was dropped. A fixed limit of 4 s costs refusals only where the wait is longer than that.

That limit (4beaff4) has one run only, on a busy machine and barely warm nodes: 698 syncs/s were served and the backlog was gone in 14 s, which is its size
divided by that rate. The nodes were 88% busy over the run, against 62 to 69% above. So the idle tail seems gone, but the goals are not shown.

What remains is three handshakes per sync. In that run the kernel's queues held 22,000 connections for 8,000 devices: a client whose handshake is slow opens one
to each other node, and cannot close the losers before their handshakes end. Cancelling them is the next thing to try, since the server then skips their key exchange.

| `burst` on e44500e | All done, s | As-of reads: p50; p99, s | CPU per sync, ms |
|---|---|---|---|
| Warm nodes | 4.5, 4.9, 5.0 | 0.3, 0.9, 0.5; 2.3, 2.5, 2.3 | 7.0 to 7.5 |
| One second after all nodes became ready | **14.8, 20.4, 16.2** | 0.3, 0.2, 0.9; 10.6, 11.0, 12.1 | 31 to 39 |

Both miss the goal of 3 s, which allows 6 ms a sync. The cold nodes were over 90% busy, so no order of admission can help them: the compilers took 22% of the CPU,
the event loops 22%, the workers that apply syncs of uncached members 19%, and loading caches 12%. A read that needs a new connection waits behind the tablets' handshakes,
before its priority is known. Warming the compiler on a scratch cluster inside each node was considered and not built: it would open further ports, and
cost an estimated 20 s of CPU at every start.

### The length of `Retry-After`

The limit of 4 s had needed a weaker unit test, with 7.25 refusals per sync allowed instead of 3. With the old bound restored, in that test's model:

| Estimate | Refusals per sync at 100, 400 and 1,000 syncs/s | 2,700 clients are served within 5 s of a slow period |
|---|---|---|
| From the latest turn served, at most the backlog divided by the peak rate | 3.2; under 1.2; under 1.2 | No |
| The same, scaled instead of cut | 3.1; under 1.2; under 1.2 | No |
| **From the earliest queued turn, scaled** | 1.6; 0.9; 0.6 | Yes |

`overload` also lasts 120 s again, beside the backfill. One run each, with the Java client:

| Build, machine | Served/s | Median; worst wait, s | Backlog gone, s |
|---|---|---|---|
| `1171fd93`, idle, standard population, capacity taken as 2,200; not checked | 2,167 | 2.1; 27.9 | **11.2** |
| `64d7bab6`, load average 140, 240,000 members, capacity taken as 1,500; no violation | 1,612 | 4.0; 19.3 | 4.0 |

From the first run's spread we inferred that refused clients, which return to the node that keeps their turn, accumulate at the slowest node.
In the second, a node sends a sync elsewhere if it would wait 2 s longer there than at the peers. The machines differ, and the second run's
generator was up to 6 s late, so the gain is not isolated.

### Slow links with full syncs

The runs [above](#slow-links) had small replies, and so empty caches. We repeated them with the simulator: 6,000 tablets at 50 kbit/s,
each with 600 actions with notes in JSON, beside 20 compact syncs a second on fast links. Three nodes with 1 GiB heaps shared 15 cores with the generators, at load averages of 140 to 290.

| Build | Live heap | Result |
|---|---|---|
| `64d7bab6` | 816 MB after the load had ended | **Two nodes exited with `OutOfMemoryError`.** With both representations in use, the version caches alone could take 45% of the heap. |
| `8d4a94e7`, where they take 13% of such a heap | 678 MB under load | No node exited, but each had about ten full collections. **The tablets had not finished after 4 minutes.** |

In the second run the nodes answered about 15,000 slow syncs for 6,000 tablets, so most were duplicates. Whether the starved generators or the client's hedging
caused them was not determined. Neither history could be checked, and the fast tablets waited for up to 138 s while the machine ran out of memory.
