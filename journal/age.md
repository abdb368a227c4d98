# What grows with age and width

## Problem

A model ran five simulated years on 0.3.0. After 90 days at 60,000 visits a day, a restarted node spent 9 s scanning past visits, once per concurrent caller.
On 24 machines the p99 of `national` was 185 ms.

## The `decade` scenario

One run each with `scale=0.1`, one node with a 1 GiB heap and one watermark per phase, on four shared CPUs, in 23 to 28 minutes. Each read back about 215,000 verdicts and 80 as-of answers unchanged.
The stores reach 325 MiB, so they barely exceed the caches. Times are noisy. Rows include those of reading the metric: 41 before, about 124 after.

| Cost, year 1; year 10 | Before (88ab51e7) | After (1cdfd6d4) |
|---|---|---|
| Sync: CPU, ms | 10; 56 | 16; 10, and 10 to 18 between |
| Sync: rows | 86; 136 | 144; 90 |
| Restart: CPU, s | 19; 26 | 26; 21 |
| Restart: rows | 78,374; 88,901 | 66,599; 105,383 |
| Live heap, MiB | 254; 374 | 285; 402 |
| A trace, rows | 172; 1,487 | 249; 193 |
| Unlinked patients, rows | 1,437; 43,782 | 246; 500 |
| Open reviews; a member's reviews, rows | 319; 696 and 83; 638 | 395; 828 and 159; 593 |

| Cause | Change |
|---|---|
| 71% of the CPU in year six parsed whole charts for their summaries | See [charts](charts.md) |
| The unlinked list read the chart of each patient that only a quarantine item named, and would have skipped every patient linked since | A set of the present ones with an observation, and a log of those that left it |
| A trace read a member's events and versions from the first | It starts where the catalog shows that the member first had the ended identity version or a moved identifier. A split of an identifier that was held for ten years still reads ten years. |
| Every start scanned all identity changes for those of an earlier release, unless it had once found one | It is skipped on a new cluster, and recorded as done on any other. Found after the run, by counting a start's rows by caller. |

The goal of 1.2 times is met for a sync and a trace, and for a restart's CPU time. Counting rows by caller in year ten explained the rest:

- The three lists fill their first batch, of 256 to 1,024 keys, and a page of unlinked patients fills its 25 items. `audit` and `changes` level off in the same way by year four. That these three will was read from the code, not seen.
- A start reads the links into their index, up to a tenth of the heap, and each member's evaluation. Both follow the population, which grows here. An earlier run's 380,301 rows did not recur.
- The heap's largest parts are byte arrays and 130,000 decoded facts of the chart cache. Each cache is bounded, but the heap had not levelled off by year ten.
- A first page of `facts` parses the member's chart: 2 ms in year one and 21 in year ten of the first run; 3 to 14 ms in the second.

### Two more runs

The same settings, on busier CPUs, with no violation. Rows include about 123 of reading the metric.

| Year 1; year 10 | 9480b5c2 | 4b67ad53, which sizes a list's first reads by its page |
|---|---|---|
| Open reviews, rows | 464; 834 | 408; 354 |
| Identity changes, rows | 189; 379 | 155; 155 |
| Members, rows | 379; 379 | 159; 155 |
| A member's reviews, rows | 184; 514 | 181; 534 |
| Packages, rows | 205; 268 | 461; 526 |
| Quarantine, rows | 379; 379 | 500; 283, and 795 in two years |
| Audit, rows | 1,447; 2,171 | 1,433; 2,171 |
| Unlinked patients, rows | 240; 497 | 252; 525 |
| Restart, rows | 70,223; 87,649 | 60,258; 91,010 |
| Live heap, MiB | 281; 352 | 290; 407 |

What still misses 1.2 times:

- **Heap.** A dump in year nine had 69 MiB of write rings, which are fixed, 76 MiB of the chart cache's 128, 24 of heads, 15 of recent rows and 12 of rendered charts. The large parts are bounded caches that this scale does not fill. A flat heap with full caches was not seen.
- **Restart.** In year ten, 43,086 rows filled the index of links, and nearly all others were the scan of the members' evaluations, which is still running when the count is read. Both follow the population. No caller read history in proportion to its age.
- **Audit** reads 16 rows from each of 64 partitions, twice, and is level from year two. **Unlinked patients** still fill their page.
- **A member's reviews** did not improve, and **packages** got worse. By reading the code: the merge of several members' rows looks one row past the first batch, which starts a second one of 64; and 26 plus 64 events need the third scan, of 256.
  A first read of two more rows than the page, and batches that double, should fix both. Not tried. The probe also merges a duplicate into that member each year, which adds 7 to 20 rows.

A page of facts now parses only its own records in full, but still reads the whole chart and each fact's record id. Its time, 7 to 21 ms, was too noisy to show a gain.

## The catalog's history

| Table, in year ten | KiB | At the target |
|---|---|---|
| The three visit tables, for about 270,000 visits | 21,753 | 41 GiB on every node |
| `SOURCES`, for 584,000 watermarks | 10,520 | 1.2 GiB for 200 sources every 15 minutes |
| `APPLIED_REQUESTS` | 802 | 1.5 GiB |
| `NOTICES`; `ROUTED_FACTS` | 4; 0 | Negligible |

The review proposed to expire or move all of these. Only the visits matter, and they have not been moved to the partitions: they cost disk and copy time, but no request or start reads past ones.

## Visited members

| Option | Result |
|---|---|
| An index by start time | Another row per visit on every node, and a build after the upgrade. Not built. |
| Seek past each member's history | 8M seeks. Not built. |
| Seek past each clinician's history | Chosen: two seeks per clinician, on the existing table. With 3,654 visits it reads under 20 rows instead of all. |

The filter is now built again daily, because it only ever gained members. Other callers do not wait; they seek.

The first visit write after a restart took 2.3 s of process CPU time after one day, 2.0 s after 30 days, and 1.9 s for eight at once; one run, at a load average of 46 to 92.
On 0.3.0, in other runs, it took 0.5 s after one day and 2.2 to 3.0 s after 30. A second run gave 1.7 s and 3.7 s, and failed the script's limit.

The cost was the 16,000 seeks, all in the first caller. A lookup now reads eight clinicians and answers "maybe" until the filter is complete, so the total work is about the same.
The first write then took 0.7 s of process CPU time after one day, 0.5 s after 30 days, and 0.9 s for eight at once; one run, at a load average above 100.

## A large split

`split` with 30,000 facts, on one node with four shared CPUs, one run each: at 10 syncs/s it took 0.6 s, and the run's slowest sync 111 ms. At 40 syncs/s beside a backfill and the archive it took 2.4 s, and the slowest sync 295 ms.
No collection took over 100 ms. A sync that needs a worker in one of the two partitions still waits for the split, as for the scan of [K49](bugs/K49-action-scan-in-apply.md).

## Width

The catalog's caches had fixed sizes, and every node loaded every device's members into them. They now take shares of the heap. If all members do not fit, a node loads only those of devices that have synced through it in four days.
Loading only those in every case was rejected: after a failover, each first sync would miss.

**Reads on the event loop.** An uncached caseload or credential is read on a worker. A build that logged each store read of an event loop then showed none in a `storm` after a restart. In 120 days of `decade` it showed
the index of notices, since moved to a worker, and one read per start of the upgrade's marker.

**The index of links.** In a `storm` after a restart, the thread that loads caches took 1.2 to 2.0 ms per sync. In a profile of a start with 600,000 members, 92% of that thread's samples filled the index of links, 1.8 s in all.
The load paused while syncs waited, so the devices' preparation probably deferred it into the backfill. It now runs at once, on a low-priority thread.

**The sweep of versions** took 0.3 to 0.5 cores of each node during four successive runs at 300 syncs/s, which looked like a loop. Here one sweep of 18,000 members took 2.3 s and ended, so the standard population's takes about 23 s.
It pauses while the devices prepare, so it probably ran only in the timed parts. It now takes 5% of a thread while syncs are served. The gain is not measured; under constant load a sweep takes about 8 minutes.

**Two responders** per remote partition are built in 1b241e95, and removed by the next commit. They have not been timed against one.

**The 185 ms was not reproduced on one machine.** Six nodes with the 1.8M visited members and 80,000 devices of `national` needed 8 minutes on 32 CPUs to load and recompute, and the run was ended before its timed part.

## The first run of `enterprise`

Its p99 was 62 ms against a goal of 50. Only 43% of the versions were cached, so nearly every sync read a store, for 9.8 ms on average. A 250th of that population, with the same 200 sources, hit 93% and read nothing, which pointed to capacity.

A version pins the watermark of each source that its rule needs: 65 to 150 of them, whose ids take 0.7 to 1.6 KB. The cache interns that list, but admitted no text over 1 KiB, which 40 sources never reach.
So about half of the versions repeated it. By estimate, a gateway's own versions then took 950 MB, against a generation of 600 MB, and now take 420 MB. Long texts now share 4 MiB (in 0ad0d714, beside a change of the archive). The run was not repeated.

If the hits stay low, the next suspect is the sweep, which on three nodes also loads the other gateways' devices.

## A slow responder

A gateway measures how long after a commit each node's rows arrive, as a maximum that halves in 3 s. While that exceeds twice the others' median by 10 ms, entries name a second responder beside the slow one.

| Option | Result |
|---|---|
| Always two responders (1b241e95) | Doubles the pushes, and sends them between zones. Not timed. |
| Replace the slow node | Its recovery is then visible only by asking it again, which delays more than 1% of the syncs. Not built. |
| Judge by the mean | A node that stalls for a tenth of the time has a good one. Not built. |
| A second responder while one is slow | Chosen |

Four nodes in three zones on four shared CPUs, at 20 syncs/s. The second node of one zone was stopped for 70 ms in every 350. The table has the stage `rows` of that zone's other gateway, for about 103 syncs in each of three alternating runs.
The histories of the runs after the change had no violation.

| | Before (9480b5c2) | After (abec770a) |
|---|---|---|
| Mean, ms | 11.8; 23.1; 14.6 | 1.9; 6.5; 2.5 |
| Syncs over 25 ms | 15; 32; 16 | 0; 5; 0 |

## The question for 24 machines

Is the p99 of `national` at most 100 ms now that a node caches only its own devices' members, and do 24 machines hold six times the rate of three? One machine has CPUs for six nodes, each of which holds half of the partitions.
On 24, a node holds an eighth, a sync waits for six or seven other machines, and the leader feeds 23 followers. If the p99 is still high, the stages `rows` and `assemble` and the caches' hit shares tell a slow responder from a miss,
and so whether to use two responders or to place members by care team.

### One reduced run

`a5388061` enrolled 14,000 members/s on 24 machines of 4 cores, against 57,000 for 0.2.0 on other machines, so 24M were not loaded. The one `apply-loop` thread is the limit: 10 of 18 thread dumps were in `LatentItems.listItems`,
which reads the store once per link. `Links.put` and `MatchIndexes.applyChange` come next. [Those reads have since been removed](enrolment.md).

The run had `--set population.memberCount=2000000 --set population.factCount=181081000`, with the visited members, devices and traffic of `national`. It is not comparable with the 185 ms. The leader's machine was destroyed at second 30.
The history had no violation in 22.4M verdicts.

| | Measured | Goal |
|---|---|---|
| Median second's p99, before and after the fault | 123 and 164 ms | 100 ms |
| Worst wait | 2.66 s | 2 s |
| Backfill of 30M rows, saved and reflected | 111 and 119 s | |

Before the fault, the p99 was the same at 336 and 1,724 syncs/s, and the cache of replies hit 99.8%. The hosts took 24 to 49% of three machines' CPU time. The stage `rows` averaged 22 to 37 ms in the zone with two of them, and 7 to 8 ms in the zone with none.
`ReadRouter` then preferred the gateway's zone and ignored a responder's speed. This correlation favours a choice by response time, or a second responder in another zone, over placement by care team.

From second 30, the hit share of recent rows fell from 98% to between 9 and 20%. The devices that had no warm-up sync begin at about that second, so the run does not separate them from the fault.
