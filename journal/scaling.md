# Scaling from 3 to 24 machines

## Problem

Placement, remote tails and node changes had run only on one machine. The goal is that 24 machines of 4
cores serve six times what 3 do. [Sizing](../docs/sizing.md) has the hardware, the method and the final
figures. Everything here is one run each, on 240,000 members and 19M facts unless it says otherwise, and the virtual machines lost
up to 28% of their CPU time to other tenants, so small differences mean nothing. The runs from before
affinity keys, with clients on every node, were not checked, nor was the second round's first probe series on 24 nodes; all others were.

## First round: the bottleneck, as it moved

### 1. Void entries

Enrolments, and the batches of one source other than claims, are serialized by a register. A gateway queues
its own writers, but writers on different gateways race, and each loser's whole entry is replicated before
it is found void. The waste grows with the number of gateways.

| Nodes | Members/s | Facts/s |
|---|---|---|
| 3 | about 5,000 | 200,000 |
| 24 | 2,300 | about 140,000 |

The expected cause was the import reads between all partitions. The CPU figures said otherwise: during
enrolment the leader was at 79% and the non-voters at 12 to 28%.

| Option | Verdict |
|---|---|
| Gateways forward such requests to one owner | Not built. It is the complete fix, because it needs nothing from clients. |
| The leader drops the payload of an entry that will be void | Not built. It must evaluate conditions before the commit. |
| Clients send such requests to one gateway (`Request.withAffinityKey`) | Chosen for its size, and later replaced by [claims](ingestion.md#concurrent-writers). |

The first version rotated the list of gateways that were not suspect, so one slow gateway moved every key,
and loading did not improve. The second keeps the other keys in place. Beside 2,200 syncs/s, the p99 of a
live batch went from 11 s to 6.4 s; storage changes came in the same build, so the gain is not separated. Loading was not measured again with the second version. [Conflicts by key](ingestion.md) have since replaced this.

### 2. The voters

With clients on every node, the leader was at 94 to 97% CPU and most non-voters at 55 to 75%. Without
clients on the leader, the followers became the busiest nodes, and they feed every non-voter's tail, so
their queues delay all syncs. Ten-second probes on 24 nodes, p50 / p99 in ms:

| Syncs/s | No clients on the leader | No clients on any voter |
|---|---|---|
| 1,000 | 64 / 175 | 45 / 98 |
| 1,400 | 117 / 344 | 58 / 173 |
| 1,800 | 187 / 497 | 83 / 210 |
| 2,200 | 575 / 7,006 | 325 / 1,543 |

The second column ran later, so more compiled code contributes to it. At 2,200 the load generator was
itself late by up to 976 ms at p99. The remedy is a load balancer setting, so no code changed. Voters that hold no
replicas would be the next step, and were not built.

### 3. The leader, and the slowest of eight nodes

The leader remains the busiest machine: 75% at 800 syncs/s and 84% at 1,800, of which the node's process is
43 and 47 points and the rest mostly network tunnels. Batching keeps that curve flat. Non-voters were at 43
to 74% at 1,800.

The p99 limit of 100 ms is missed before any CPU is saturated. A sync takes about nine round trips of 3 ms,
and on 24 nodes it waits for a quorum, for a follower's tail and for about eight nodes that answer its reads.
Young collections averaged 6 to 40 ms by node, and any of those nodes' pauses is in the wait. Reads are hedged
only after 40 ms.

### 4. Cold code

A restarted node stayed above 90% CPU for about a minute. It replays the log while the JIT compiles, and it takes its full
share of clients as soon as it has caught up. On 24 nodes each one sees a 24th of the syncs, so warming up took
longer still: 1,000 syncs/s had a p99 of 419 ms in one probe and 170 ms in the next.
A gradual increase of a new node's share was not built.

A first rolling restart ran on a timer of 20 s, without waiting for `waitingFor` to be empty. Several cold nodes
were catching up at once, and the worst wait was 33 s.

### 5. Growing

Growing from 3 to 6 nodes at 300 syncs/s missed its goal of a p99 of 250 ms, with 4,242 ms; shrinking met it. The
leader was the slowest of the three machines and went from 67 to 95% CPU, while it served checkpoints, the new nodes'
tails and its clients. Copying slows down when a majority of a partition's replicas lags, so one saturated source does
not slow it. That cause is inferred and was not confirmed by a profile. Pacing by the source's own lag, and preferring
sources other than the leader, were not tried.

## Second round

Each run on 24 machines costs about 20 core-hours, so most changes below were measured together, and
with the work on the sync path and on ingestion. The table says where a change's own effect is known.

| Change | Why | Its own effect |
|---|---|---|
| Entries are compressed with zstd on the gateway (`0b834a9`) | The leader sends each entry to every follower. | At 300 syncs/s with four followers the leader sent 14 MB/s before and 7 after. A loaded fact took 125 bytes per follower before and 25 to 40 after, with changes to ingestion in between. Decompression is 4.6% of the leader's process. |
| An added voter copies the log at 24 MiB/s, after the replicas have moved (`3510c92`, `7d34478`) | See "Growing" | The leader's highest rate during growth fell from 118 to 53 MB/s. |
| Copies avoid the leader and slow down with the source's CPU load (`7d34478`) | A lag appears only once a machine is saturated. | With the row above: growth takes 89 s instead of 41. |
| Reads are hedged at their measured 95th percentile, avoid silent nodes and prefer their zone (`7d34478`) | A fixed 40 ms let any pause of eight nodes into the wait, and a lost node was asked for another second. | Not separated |
| A tail asks a second voter at its 98th percentile (`4e6748a`) | One follower's pause delayed five nodes for at least 100 ms. | Not separated. The tails still spread unevenly: followers sent 34 to 127 MB/s during loading. |
| A vote counts as 8 replicas among 12 nodes and 12 among 24 (`7d34478`) | Voters were the busiest machines. | Among 24 they hold none, and ran at 41 to 61% CPU at 1,400 syncs/s, no higher than the others. |
| Reports are polled every 400 ms among 24, and the planner skips moves that cannot help (`7d34478`) | Polling grows with the square of the size. | An idle non-voter takes 3 to 8% of a machine, against 7 to 12%. The controller is 1% of the leader's process, against 6% of a core. |
| Held entries carry the commit index (`b5068a8`) | With several batches in flight, half of the leader's requests were commit notices. | Not separated |
| Recomputation drivers are spread evenly (`495ba8d`) | After the national load most nodes were idle for 2 minutes while the last drivers finished, at 7,000 members/s each. | Not measured |
| A straggler is measured against the median node, and refuses retries too (`faee666`) | See "`national` at full size" | Not measured |

Slower polling had two side effects, both found by reading. A node could take an election for being cut
off, and an outdated lag kept throttling. Every node is now polled while the log is silent, and so is any
node that lags.

### Growing

The first round's p99 of 4.2 s did not recur with the same code on faster machines: the old nodes were at
55 to 65% CPU before the change, and the p99 of its 4 s windows was 100 to 225 ms. The cause was thus the lack of
headroom. The guess that copying stores took it was half right: the largest burden was the two new *voters*,
which drew 107 to 127 MB/s of retained log from the leader. Its append threads were 11% of its profile, and
serving checkpoints was under 1%. A third of a new node's CPU time is the JIT compiler.

Growth beside the whole storm, with its backfill, p99 in ms by period:

| Build | Old nodes | Growth | p99 |
|---|---|---|---|
| Before | Warm | 41 s | 169 to 230 |
| With pacing | Warm | 89 s | 65 to 288; 163 over the run |
| With pacing | Restarted 90 s earlier | 86 s | **905 and 1,062** in the first 30 s, then 148 to 360 |
| `10ec20a`, with the work on the sync path | Warm, one with 5% stolen | 83 s | 166 to 331; 274 over the growth |

Pacing gains little here and has a cost: saturated nodes get their relief later. The third row's old nodes were at
90% CPU from the start, when hardly any replica had moved. It has no counterpart without pacing. What remains is probably the backfill:
the old machines stay near 85% CPU although copying runs at its lowest rate.

### A zone cut off

The worst wait was 5.3 s in the first round. With hedged reads and tails it was 2.8 s: the log resumed within a second, but
a tablet whose first two gateways were both cut off waited for two hedge delays. Once such a gateway refused at once
([admission](admission.md)), it was 1.1 s.

### Clients on the voters

With clients on all 24 nodes, 20 s probes had a p99 of 132, 143 and 153 ms at 1,000, 1,500 and 2,000 syncs/s,
and the leader was at 64 to 75% CPU, of which a third of the process was gateway work. Without them, and on a later build,
1,000 and 1,400 syncs/s had 70 and 67 ms. A voter could refuse first attempts, but each refusal
costs it a TLS handshake and the tablet three round trips. It remains a load balancer setting.

### `national` at full size

Until the failure the cluster met the limit up to about 1,300 syncs/s, and was at 75 to 90% CPU at the
peak. A national sync costs more than one on the small population: at 2,000 syncs/s the latter used 40 to 65%.

The log resumed within about a second. From then on the cluster completed only 600 to 1,400 syncs/s, against 1,700
just before, until the backlog had drained 26 s later. The backfill had stopped by itself, and almost no sync
was served twice. There were 114,000 further attempts, mostly refused with 429, and four machines stayed at 85 to 90%
CPU while others fell to 50%. The likely cause is that those machines lagged: two that share a partition excused each
other as stragglers, so they kept their share of gateway work and reads. `faee666` addresses that.
**Neither the cause nor the remedy is confirmed.** Two further runs were prepared on the loaded cluster, and both
missed their `--start-at` by 2 s; the budget then ruled out a third. Shards should agree on their start by themselves.

### Measuring capacity

The first run of 1,400 syncs/s on 24 nodes overloaded one load machine and had a p99 of 2.9 s; it was repeated.
On 12 and 24 nodes the first 15 s of every held run had a p99 of about 600 ms or more, while the load machines were at 80 to 87% CPU
and the nodes' use rose little; probably the workers were still compiling. Leaving out the warm-up syncs made it far worse.
The budget allowed no further runs with a warm-up phase at the full rate, and no lower rate on 6 or 24 nodes.

### Not built

| Option | Reason |
|---|---|
| Reading versions together with events | It saves one round trip of nine, and sends about 60 versions that a tablet's usual gateway has cached. |
| Pushing entries to tails instead of long polls | It saves half a round trip on average, and adds messages on the followers. The median wait is 40 to 50 ms; the p99 comes from CPU queues. |
| Ordering only digests | See below |

## Third round: the new sync path

Seven clusters ran at once on 105 machines, for 35 minutes. Build A is `56c9921` with this round's first changes (through `01e6e0b`),
and B adds `c318f8a` and `ffa05c9`. "Shedding" is described below. Waits are p50 / p99 in ms; without a merged report, of the worst load machine.

### Capacity

| Nodes | Probes of 10 s on A with shedding, as syncs/s: p99 |
|---|---|
| 3 | 400: 83, 500: 246, 600: 256, 700: 366, 850: 378, 1,000: 4,535. One machine lost up to 20% of its CPU time. |
| 6 | 600: 56, 800: 81, 1,000: 82, 1,200: 91, 1,450: 134, 1,700: 5,391 |
| 12 | 900: 61, 1,200: 65, 1,500: 77, 1,800: 77, 2,200: 86, 2,600: 226 |
| 24 | 1,500: 84, 2,000: 100, 2,600: 162, 3,200: 1,304, 3,800: 4,768, 4,500: 4,093, 5,400: 4,828 |

| Nodes | Build | Shedding | Syncs/s | Seconds | Waits | Note |
|---|---|---|---|---|---|---|
| 3 | A | None at this size | 400; 500 | 90 | 21 / 82; 27 / 126 | |
| 6 | A | On | 1,100 | 90 | 36 / 97 | |
| 6 | A | Alternating | 1,100 | 120 | 41 / 129 | |
| 12 | A | On | 2,000 | 90 | 53 / 116 | Leader at 80% CPU |
| 12 | A | On | 1,800 | 90 | 64 / 214 | Leader at 78%; two nodes lost 13 and 14% to other tenants |
| 12 | A | Off | 1,600 | 90 | 79 / 241 | Leader at 90%, of which 8 stolen. The check did not finish. |
| 24 | A | On | 3,000 | 30 | 47 / 102 | 92 to 96 on the other three load machines; leader n2 at 71% |
| 24 | B | Alternating | 2,400 | 120 | 67 / 912 | 2.5 minutes after a restart of all nodes; the first 30 s were slow. Leader n1 from here on. |
| 24 | B | Off | 2,400 | 90 | 50 / 116 | Leader at 76% |
| 24 | B | Off | 2,000 | 90 | 42 / 87 | Leader at 68%. Not checked. |

All other runs were checked, with no violation in 460M verdicts.

We expected the pushed rows' fan-out to be the limit, and removed the reply to each push beforehand (`416ffc0`; its effect was not separated).
It is not: at 3,000 syncs/s two sampled non-voters were at 45 and 53% CPU, with 0.2 cores in remote calls. The leader used 1.6 cores in its
process (Ratis 0.38, appending to followers 0.31, remote calls 0.30, refusing clients 0.24, its own apply loop 0.11) and 1.0 in the
machine's tunnels. No machine was saturated when 3,800 syncs/s failed, and the serial step that fails there was not identified.
Followers that relay entries to each other would halve the leader's traffic, and were not built.

### Tails

Each tail chose a follower at random and moved after a lag, so they gathered: at 2,600 syncs/s the followers sent 52, 37, 11 and 1 MB/s.
Since `c318f8a` a tail returns to an assigned follower every 10 s, and they send 25, 25, 23 and 20. The waits did not improve, but the leader had changed too.

### Shedding clients from the voters

`3a206ff` made a voter answer 503 to `/ready` and to first attempts while the log was busy: the leader from 6 nodes, and followers from 15.
We switched it every 20 s within one run. The table has the median of each period's per-second p99.

| Nodes | On | Off | On | Off | On | Off |
|---|---|---|---|---|---|---|
| 6 | 112 | 108 | 109 | 89 | 89 | 104 |
| 24 | Cold | Cold | 185 | 103 | 106 | 109 |

The leader of 24 was at 76% CPU either way. Tablets share nothing, so a fifth of them still reach a voter, whose gateway threads spent
0.25 cores on refusals against 0.46 on a node that served. During growth, it left two gateways to clients that knew three. `c877bb1` removed it.
The later run on 12 nodes suggests that it does help a leader that is short of CPU, and it was never measured behind a load balancer, where a refusal is free.
Shedding by the leader's own CPU load is worth trying.

### Growing and shrinking

| Syncs/s beside 20,000 rows/s | Shedding | Growing; shrinking, s | p50 / p99 / worst wait |
|---|---|---|---|
| 250 | On; 31% of the syncs were refused once | 67; 74 | 49 / 260 / 554 |
| 200, half of the capacity | Off | 78; 63 | 20 / 66 / 217 |

### `national`

| Nodes | Data and backfill | Build | Leader destroyed | p50 / p99 / worst wait | Check |
|---|---|---|---|---|---|
| 24 | Full | A, shedding for 17 s | Yes; two elections followed | 160 / 6,282 / 8,977 | No violation |
| 12 | A quarter | A, shedding | No | 2,124 / 12,813 / 18,752 | No violation |
| 12 | A quarter | A, shedding | Yes | 12,611 / 28,224 / 41,984 | No violation |
| 12 | A quarter | `c877bb1` | No | 257 / 9,458 / 14,544 | **Failed, so no result** |

The last check reported 778,250 violations. The ten that the report lists are all the false `cannotAssess` expectation of that build's checker, which
`61df2a9` corrected, and include packages of the earlier runs that had passed. The history was not checked again.

On 12 nodes, four machines were above 90% CPU in the first 10 s, at a sixth of the peak rate: the backfill slows down only once replicas lag.
In the third row's ramp, the largest consumer was the apply workers, at 0.4 to 1.0 cores, which serve syncs that lack a head or need an evaluation;
compaction took up to 0.6. The memory for heads was divided by the cluster's 64 partitions, so a node of 24 used a sixth of it: 9.6 MB for a partition's 28,000
visited members. `a8c15be` corrects that. It is in the last row, with other changes, and was not run on 24 nodes.

## Fourth round: tails, and the slowest node

Temporary timers split a sync's time on its gateway, and settings that nodes reread from a file were alternated every 10 s within a run. These diagnostic runs were not checked.

### Why three machines hold so little

At 500 syncs/s on 850be8c, in cores per machine: network tunnels 0.65 to 0.7 (about 80 µs a packet), gateway loops 0.5, compaction and flushes 0.4 to 0.6, the log 0.35 to 0.45, recomputation and
bulk apply 0.3, virtual threads 0.2 and the apply loop 0.2. The tunnels, which local nodes lack, and the feed take about half. The limit is the p99, not throughput:
after this round's work on the sync path, probes at 500, 600, 700, 800, 900 and 1,000 syncs/s had 79, 101, 103, 152, 195 and 169 ms, with a median of at most 45.

### The serial step

At 3,200 syncs/s, 24 nodes collapsed after 109 s, to a p99 of 14 s. Commits still took 15 ms, but tails were up to a second behind. A batch was limited to 1 MiB of *whole* entries, although a node
gets a sixth of each, and a tail had one batch per round trip. Tails that drifted apart also missed the cache of decompressed entries, and the followers' collections rose from 15 to between 50 and 110 ms.

Batches now count the bytes that are sent, a tail requests the next one before it applies the last, the cache has 1,024 entries, and readers wake once per commit. With only these
and ingestion's new merge policy, the same rate held for 150 s with a p99 of 190 ms. The four were not separated.

### What gained nothing

Each cell lists the periods of one run, as the median of each second's p99 in ms. An *outlier* is a node whose mean round trip is 1.5 times the median's (`6cb4db69`); reads avoid it, and it refuses first attempts.

| Syncs/s | Change | With | Without |
|---|---|---|---|
| 1,800 | The leader replicates only every 4 ms | 113 | 110, 108 |
| 3,200 | The leader closes clients' connections before the handshake | 139, 173, 125 | 122, 90, 151 |
| 3,200 | That, with slow nodes closing too and reads avoiding them | 94, 99, 92 | The same |
| 3,000 | Outliers, refusing with 503 | 170, 140, 89, 98 | 113, 94, 100, 96 |
| 3,000 | Outliers, closing before the handshake | 102, 183, 75, 103 | The same |
| 3,000 | Reads avoid outliers, and late rows are read after 30 ms (`75c73cfb`) | 146, 112, 91, 93 | The same |
| 3,600 | Outliers and 30 ms; in the second half, two machines ran eight busy loops each | 112, 94, 85, 114, 107, 98 | 112, 77, 125, 90, 100 |
| 3,600 | All gateways submit on ticks of the wall clock | 110, 83, 107, 89, 107 | 96, 94, 90, 99, 103 |

The third row led us to build outlier ejection, and did not repeat. The shorter timeout halved the p99 of the wait for rows, but a gateway must also wait for its own tail, and a refusal
cost 4 to 6% of the syncs another handshake. `ad7aa6ae` removed both.

### Final runs

| Nodes | Build | Syncs/s | p50 / p99, ms | Check |
|---|---|---|---|---|
| 24 | Shortly after `c920fe7d`: rounds of 20 ms | 3,000 | 59 / 153 on the worst load machine | None |
| 24 | The same | 3,900 | 55 / 161, likewise | None |
| 24 | The same machines, a build 13 minutes later, without timed rounds | 3,000 | 31 / 82 | No violation in 77M verdicts |
| 3 | As the first row | 600 | 25 / 105 | None |

Timed rounds pay on three nodes, where a round holds many of each gateway's syncs. They are now off above six nodes; 6 to 12 nodes were not measured either way.

`national` ran at full size on the first row's build, with no violation in 22.4M verdicts on either 24 or 12 nodes. That replaces the third round's failed check on 12, whose own history was not checked again.
The median of each second's p99 was 185 to 203 ms, and the worst waits were 6.7 s on 24 nodes and 8.6 s on 12. The logs show why the failure cost 13 s and more: each successor was judged slow while it took the backlog, and was deposed, three times on 24 nodes and twice on 12.
A successor now has a grace period of 10 s. **Its effect was not measured**: a second run on the same cluster exceeds the busiest member's limit of 10,000 visits.
The cause of the p99 outside the failure was not isolated. The warm-up, without a backfill, had 256 ms on 24 nodes, so the backfill is not the main one.

While that population was loaded, the kernel killed nodes at 16 GB, and 5 of 36 were down. One `malloc_trim` freed 8.7 GB, so we first added periodic trimming, and then removed it:
the memory came from merges of the catalog that buffered a whole output file, which `e49777fd` bounds. That fix has not run at this size.

## The single log's ceiling

| Setting | Rate |
|---|---|
| One machine, three voters, RAM disk ([the log's journal](raft-library.md)) | 22,000 entries/s of 8 KB, 176 MB/s |
| Five voters on separate machines, incompressible entries of 8 KB, 640 in flight | 8,300 entries/s, 67 MB/s, so about 270 MB/s out of the leader; 2.1 cores in its process. One follower fell behind. |
| The same with 200 bytes, 2,560 in flight | 33,000 entries/s; 2.7 cores |

The separate machines ran `LogBenchmark`'s node with real host names, for 10 s after a warm-up of 20 s. A sync is about
4 KB compressed, so the ceiling is at least four times the national peak.

The leader's bytes no longer limit anything measured. It sent 85 to 148 MB/s while 900,000 facts/s were loaded, when the
other nodes were at 75 to 90% CPU, and 43 MB/s at 2,500 syncs/s; during `national` the other voters were at 40 to 56% CPU until the
failure. Its cost is per message. Ordering only digests would keep every message and add a round trip to store the
payload, so it was not built, and the two were not compared.

## Limits at 100 and 1,000 nodes

These follow from the design and were not measured.

| Part | At 100 nodes | At 1,000 nodes |
|---|---|---|
| One log | The first limit, at 8,000 to 16,000 syncs/s. More nodes add no write capacity beyond the leader's. Voters need machines of their own, with more cores. | Needs several logs. A sync spans members, so they must be split by care organization, with a commit protocol for merges across them. |
| Tails | 95 readers on four followers, against 19 now. Each receives a header for every entry. | Needs a tree of relays. |
| Partitions | 64 partitions are 192 replicas, so some nodes hold one and some two. Create the cluster with 512. | The maximum of 1,024 gives three replicas a node, and partitions cannot be split. |
| Reads of a sync | About 18 nodes of the zone for 25 members, so the p99 follows the worst pause among them. | At most 25 nodes. |
| Reports | Every node polls every other 2.5 times a second: 25,000 requests/s, and four times as many during an election. | 2.5M requests/s. Needs gossip or an aggregator. |
| Catalog | Every node stores and applies all members, links and visits, so enrolment does not scale: about 70,000 members/s, and 1.3 GB a node for 24M. | Must be partitioned, which adds a remote read to routing. |
| Topology | Each change logs all of it, and the leader plans over all nodes five times a second. | Needs incremental plans. |

## Engine versions

Entries named the version of the release that wrote them, so the first upgraded node would have halted all
others. The version now comes from the topology, and the leader raises it when every member reports support.
An operator's command to finish an upgrade would allow a longer time to roll back, and was not built.

`RecordedLogTest` is the guard against changing old decisions. Changing the default deferral from 7 to 8 days
makes it fail. No second engine version exists, so no upgrade between two real releases has run.
