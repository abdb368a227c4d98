# Scaling from 3 to 24 machines

## Problem

Placement, remote tails and node changes had run only on one machine. The goal is that 24 machines of 4
cores serve six times what 3 do. [Sizing](../docs/sizing.md) has the hardware, the method and the final
figures. Everything here is one run each, on 240,000 members and 19M facts, and the virtual machines lost
up to 28% of their CPU time to other tenants, so small differences mean nothing. The runs from before
affinity keys, with clients on every node, were not checked; all later ones were.

## The bottleneck, as it moved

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
live batch went from 11 s to 6.4 s; storage changes came in the same build, so the gain is not separated. Loading was not measured again with the second version.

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

## The single log's ceiling

| Setting | Rate |
|---|---|
| One machine, three voters, RAM disk ([the log's journal](raft-library.md)) | 22,000 entries/s of 8 KB, 176 MB/s |
| Separate machines, five voters, while loading; one sample of 3 s | About 34 MB/s into the leader and 165 MB/s out, at about 80% CPU |

The second rate limited loading and includes void entries. It did not clearly limit syncs: at 2,200 syncs/s the
leader, several gateways and the load generator were all near their limits. Ordering only digests would remove the
leader's bytes but none of the round trips or pauses that set the p99, and would add a round trip to store the
payload. It was not built, so the two were not compared.

## Limits at 100 and 1,000 nodes

These follow from the design and were not measured.

| Part | At 100 nodes | At 1,000 nodes |
|---|---|---|
| One log | The first limit. More nodes add no write capacity beyond the leader's. Voters need machines of their own, with more cores. | Needs several logs. A sync spans members, so they must be split by care organization, with a commit protocol for merges across them. |
| Tails | 95 readers on four followers, against 19 now. Each receives a header for every entry. | Needs a tree of relays. |
| Partitions | 64 partitions are 192 replicas, so some nodes hold one and some two. Create the cluster with 512. | The maximum of 1,024 gives three replicas a node, and partitions cannot be split. |
| Reads of a sync | About 20 nodes for 25 members, so the p99 follows the worst pause among them. | At most 25 nodes. |
| Reports | Every node polls every other ten times a second: 99,000 requests/s. On 24 idle nodes, polling and ticks already take 7 to 12% of a non-voter. | 10M requests/s. Needs gossip or an aggregator. |
| Catalog | Every node stores and applies all members, links and visits, so enrolment does not scale. | Must be partitioned, which adds a remote read to routing. |
| Topology | Each change logs all of it, and the leader plans over all nodes five times a second: 6% of a core at 24. | Needs incremental plans. |

## Engine versions

Entries named the version of the release that wrote them, so the first upgraded node would have halted all
others. The version now comes from the topology, and the leader raises it when every member reports support.
An operator's command to finish an upgrade would allow a longer time to roll back, and was not built.

`RecordedLogTest` is the guard against changing old decisions. Changing the default deferral from 7 to 8 days
makes it fail. No second engine version exists, so no upgrade between two real releases has run.
