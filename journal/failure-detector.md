# One failure detector

## Problem

On three machines at 450 syncs/s, a leader with 200 ms of delay kept leading, waits reached 33 s, and every node reported ready. A leader's power loss cost
5 to 26 s. Health was judged in five places: two status pollers, adaptive hedges for tails and for reads, and the leader's check of its own disk.

## Design

The log's status polls measure round trips and carry the server's reports. Every node publishes its round trips and its sync delay, and judges all nodes from the same data.
The alternatives below were rejected by reasoning, not built.

| Choice | Rejected | Why |
|---|---|---|
| The peak of the last 500 ms | A mean | With 20% loss the mean round trip is about 66 ms, below any safe limit. |
| Round trip to a majority, against the median voter's | The leader's commit latency | Overload would degrade each leader in turn. One slow path would make two nodes depose each other. |
| A follower stands without a pre-vote | A handover | It must first drain the backlog over the slow link. |
| Reads and tails retry after a fixed timeout | Hedging at a measured percentile | Its gain had never been separated. Its removal was measured on three nodes only. |

Two hedging loops and one poller are gone, but the goal of fewer lines is missed: the classes involved grew from 998 to 1,330 lines, because they now also detect and replace a degraded leader.

A tablet remembers nothing between syncs, so a silent gateway cost a third of all syncs the 900 ms hedge for as long as it was away. The Java client now opens
a second connection after a tenth of that plus two usual handshakes. Under overload this can add one handshake per sync, a cost that was not isolated.

## Trials on separate machines

Three VMs of 4 AMD EPYC cores, whose network tunnel took about 0.3 of a core each; 240,000 members, 8,000 devices and 20,000 rows/s. They saturated at 580 JSON syncs/s; their
`capacity` was not searched. Faults lasted 8 to 13 s. A cell is the worst wait, then for how long the p99 was above 250 ms, both in seconds. L hit the leader and F a follower.

| Fault | A: 3050ac7, 450/s, JSON | B: 480/s, races from the *peak* handshake | C: 49e3255, Java client, 200/s | C: plain client, 200/s at the same time |
|---|---|---|---|---|
| 200 ms of delay | L 2.9; 23 | L 3.7; 20. F 1.1; 14. L 1.6; 14 | F 0.3; 1. F no slow second, twice | F 1.1; 2, three times |
| 20% loss | L 2.8; 14 | L 1.1; 17. F 1.2; 14. L 1.2; 13 | F 0.9; 12. F 0.9; 11 | F 2.3; 2. F 2.2; 3 |
| 10 Mbit/s | L 2.5; 19 | F within the third disk trial. F 5.1; 16. L 1.8; 20 | F 1.0; 1, after its end. F 1.7; 6 | F 4.1; 1. F 5.5; 4 |
| 20 disk operations/s | 0.3; 1 | L 10.2; 24. F within the first. L 17.0; 39 | L 2.9; 10. F 0.3; 1. F no slow second | L 6.6; 10. F 0.4; 1. F 0.3; 1 |
| Cut off | | | L 1.0; 3. L 1.3; 2 | L 2.4; 3. L 2.2; 2 |
| Power loss, connections left open | 1.5; 41 | L 1.1; 3, then about 250 ms. The next two overlapped a node's restart: 119 | F 1.0; 4 | F 2.3; 1 |

Only C was checked: 27M verdicts, no violation. B exposed two bugs. The status omitted the sync delay, which the detector's unit test could not notice, so a slow disk kept leading.
And a slow gateway raised the peak handshake until no race began; the median does not. In C's disk trial the election took 2 s and came from silence; why it took so long is unknown.

## Trials on one machine

56c9921, a tenth of the population, 200 syncs/s of the Java client and 4,000 rows/s, unpinned at a load average of 40, which is far below 60% of `capacity`. Every fault hit the leader, and links
went through the simulator's proxy. 17M verdicts, no violation.

| Fault | Worst wait, s | Until p99 ≤ 250 ms, s | Goal |
|---|---|---|---|
| Pause | 0.92, 0.92, 0.92 | 1, 1, 1 | Met |
| Pause, then kill | 0.92, 0.92, 0.92 | 1, 1, 1 | Met |
| 200 ms of delay | 1.1, 1.0, 1.1 | 2, 2, 2 | Met |
| 20% loss | 3.2, 1.8, 1.2 | 9, 12, 12 | Missed. Probably a refusal from that gateway is itself retransmitted. |
| 10 Mbit/s | 4.2, 4.3, 4.1 | 5, 6, 5 | Worst wait missed; cause not found |

## Why throughput falls after a failover

Thread times in B show a lack of CPU, not a fault of the log. Each node applies every entry, so a lost node frees nothing, and its gateway work moves to the other two: a survivor went from
1.8 to 2.3 cores at once, and to 2.7 with compaction, of about 2.9 that it could get. Past that point retries multiply the work. With one gateway left, its event loops took 1.1 cores instead
of 0.5, while its apply loop got less than before, and the run averaged 3.7 attempts per sync. The restarted node was still not serving after 48 s, so the shortage outlasted the fault.

## Second round: why a degraded node kept the p99 high

The detector's verdicts were mostly right. The waits came from the clients that still reached the node. Three VMs at 270 to 360 syncs/s; these diagnostic runs added one change after another.

| Symptom | Cause | Change | After it |
|---|---|---|---|
| 20% loss: a p99 of 250 to 500 ms throughout, with maxima near 450 and 870 | The 503 was itself retransmitted; the steps are TCP's timeouts. | The node delays handshakes, so the client's connection race goes elsewhere. | A follower is slow for 3 to 4 s |
| 10 Mbit/s: 1% of the syncs took 930 ms throughout | Replication backs off, polls then pass, and the node takes itself for healthy. Its refusals are lost in the next burst. | A node that has stopped being ready delays handshakes too. | Slow for 3 to 5 s |
| The leader at 10 Mbit/s: the log stood for 2.3 s | Two followers stood 38 ms apart. | Candidates against a slow leader are 300 ms apart, not 100. | 1.6 to 1.9 s |

The second row took three attempts. Racing the handshake of every attempt, not only the first, was a real gap but not the cause; nor was it enough to delay only while the node
believed that it was behind its peers, because it loses their reports. A marker in the ClientHello, to refuse before the key exchange, was not built: a reset is lost as often as a 503.

### Final trials

Two clusters of three VMs, one per client. The Java client ran at 360 syncs/s, 60% of about 600; the plain one at 270, whose capacity was assumed, not searched. Each run began with a backfill of 3M rows.
Run A (`ad7aa6ae`) had the unmarked trials, and run B (shortly after `c920fe7d`) those marked B. Faults lasted 12 or 16 s. A cell is the worst wait, then the time until the p99 was under 250 ms, in seconds;
in A the latter includes up to 2 s by which faults were late. L hit the leader and F a follower, where that was recorded.

| Fault | Java client | Plain client |
|---|---|---|
| Pause | L 1.59; 9. L 1.16; 2. L 1.06; 2 | L 2.23; 2. L 2.21; 2. L 2.22; 2 |
| Cut off | L 0.94; 2. F 0.93; 0. L 0.95; 2 | L 2.19; 3. L 2.23; 3. L 2.20; 3 |
| Power loss, B | 1.52; 3. 2.37; 37. 2.12; 10 | F 2.44; 11. L 2.53; 14. F 4.38; 25 |
| Kill, B | 1.68; 8 | L 3.26; 9 |
| 200 ms of delay | L 1.89; 7. L 1.15; 4. L 0.97; 4 | F 1.45; 3. F 1.61; 4. F 1.45; 4 |
| 20% loss | F 0.89; 2. F 0.94; 3. F 0.95; 4 | F 2.38; 4. L 2.90; 5. L 3.56; 7 |
| 10 Mbit/s | F 0.95; 0. L 1.41; 4. B 2.83; 16 | F 5.08; 4. L 4.77; 4. B, L 6.91; 8 |
| 20 disk operations/s | L 1.52; 4. L 0.95; 4. B no slow second | L 0.96; 5. L 4.22; 6. B, L 2.95; 4 |
| All lose power, B | Two, 105 s apart, without recovery between them: 100; over 200 | 70; 96. 81; 97 |

The checks covered 108M and 70M verdicts and found no wrong answer. The Java client's run B has two violations all the same: two members without a visit were pending at every poll for 610 s.
Such a member gets a row every 4 s in this population and is swept every minute or two, so the polls may have missed it; starved sweeps were not ruled out.

Not solved:

- A resumed node causes waits of about a second once more.
- The plain client reaches a degraded node for about 2 s, until its `/ready` has failed and expired, and a reply that trickles in never times out. That is the probable cause of its misses.
- In B, recomputation after the backfill lasted over four minutes, and each fault followed the previous node's return by under a minute. Lack of CPU time is the probable cause; no profile was taken.
- The detector is no shorter. Only the tails' rebalancing timer was removed, and the other heuristics were not measured one by one.
- A trial on one machine was abandoned at a load average of 185, so this round has no local figures.

## A silent third of the gateways

In scenario `sites` the p99 stayed at 745 to 810 ms for the whole outage of a zone, and the worst wait at its loss was 3.9 s. The first guess was the 500 ms by which a slow node
delays handshakes. The cause was the client: its delays doubled with each silent gateway. One sync in 84 meets all three of nine, and waited 100, 200 and 400 ms.
A sync in flight at the loss was hedged after 0.9 s, one time in four to another silent gateway, and then waited 1.8 s for that handshake.

The delays now double only beyond a third of the gateways, and a hedge gets the reply's delay only once it has connected. The first handshake has 60 ms instead of 90, and
those after a silent gateway 20 ms, each plus two usual handshakes and four round trips. A sync through the farther zone takes 150 ms, which leaves 100 ms of the goal for this.

## A leader at 10 Mbit/s

In one run of `degraded` on three nodes that shared 4 CPUs, at 120 syncs/s, a follower stood for election only 8.3 s after the leader's link was limited. The worst wait was 11.2 s.
Both followers had fallen 2 s behind after 4 s, so the log was slow long before the detector said so.

The probable cause is that a poll's round trip shows a full link only through its queue, and a busy machine raises the limit. The poll times were not recorded.
The age of the leader's unacknowledged appends would show it directly. That was not built: where every link is too slow, it would depose each leader in turn.

On a quiet machine at 1,080 syncs/s (`d9ea172a`, one run), the worst waits were 1.9 s with delay, 4.8 s with loss and 3.7 s at 10 Mbit/s. The goal of 3 s is missed.
