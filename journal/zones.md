# Zones and distance

## Problem

A model ran six nodes in three zones with round trips of 30 to 70 ms. Every sync exceeded the fixed 50 ms that meant overload, so bulk credit fell from 2,048 to 32 KiB and a backfill
from 64,000 to 34,000 rows/s. An empty node chose a remote source in 4 of 6 copies, and then copied at 6.6 to 8.3 MiB/s. The leader stayed wherever it was elected.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How a node knows distance | A configured table, which goes out of date. The failure detector's peak round trip, which rises with load and would hide overload | The minimum of the last 100 to 200 polls |
| Comparing distances | Exact values: noise would send every node of a site to one source | Steps of 10 ms |
| Moving the leader | Ratis's peer priorities, which are part of the voter configuration | A transfer after 30 s, with backoff |
| Barriers | One in flight | One more per 10 ms of commit distance, so nothing changes within a site |
| Dropping unsynced writes in `simulate` | FUSE or device-mapper, which need privileges | A preloaded library that logs how to undo each write until its `fsync`. It keeps renames and mapped writes |

## Evidence

Single runs on 4 CPUs that builds shared, at a load average near 30. The changes were measured together.

| Check | Before | After |
|---|---|---|
| Copy of a 220 MiB catalog with 70 ms between zones, MiB/s | 6.6 to 8.3 from a remote source | 89 to 94, from the same zone in 3 of 3; 93 without delay |
| Median sync by gateway; leader in c, 55 ms from a and 70 ms from b | | c 60 ms, a 117 ms, b 131 ms. The round trips are 55, 110 and 125 ms |
| Six nodes: a zone killed, then a voter killed and started | No sync until a vouch | First sync after 1.6 s, and 7.6 s after the start |
| Bulk credit beside 5 syncs/s across zones | 32 KiB | 2,048 KiB, as without syncs. One round; its row rates were too noisy to compare |
| `sites` at `scale` 0.01, 16 partitions and 5 syncs/s | | No violation with 6,798 writes dropped. Worst waits 0.9 s for the zone and 9.2 s for the restart |
| `sites-small` at `scale` 0.01 and 10 syncs/s | | No violation with 3,073 writes dropped. Worst waits 0.8 s for the zone and 8.2 s for the restart |

Not measured: the gain of pipelined chunks when only a remote source exists, and that of pipelined barriers.

## A zone that is destroyed

Seven nodes in 3+2+2 zones, `deadNodeTimeoutSeconds` 20, one run on shared CPUs. After each step, 200 as-of reads of facts and recommendations were equal to those before.

| Step | Result |
|---|---|
| A zone with two voters is killed, and its disks deleted | A sync after 1.1 s; 2+2 voters and all replicas after 23 s |
| All other nodes are killed and started | A sync after 25 s, of which 10 s are the wait for dead nodes; no operator |
| Two empty nodes start in that zone | Settled after 12 s, with five voters; each zone can be lost |
| The two other zones are killed | 503 in 5 ms: "4 of 5 are unreachable, in the zones [a, c]". A sync 16 s after their start |

The three `sites-*` checks that found the problems pass: a sync 8.8 s after a SIGTERM during a zone's loss, copies at 61 to 85 MiB/s, and 2,048 KiB of credit in all three conditions.

## A zone that is away for an hour

Scenario `sites` on six nodes at `scale` 0.005, with 1 sync/s of 40 actions and 20 rows/s; one run on 4 CPUs that builds shared, at load averages of 50 to 170. The leader's zone lost power and
its unsynced writes for 3,600 s, and the next leader was killed 15 minutes in. All 3,780 syncs completed, and their 151,200 verdicts had no violation. No operator was needed.
The killed node was ready after 13 s, and the zone 30 s after its return. The worst waits, 4.8 and 10.8 s, predate the client's [shorter delays](failure-detector.md#a-silent-third-of-the-gateways).

## At full rate

Commit 88ab51e7 on an idle 32-CPU machine with the Java client, one run each, without violation. `scale` was 0.2, and the capacity was taken as 1,800 syncs/s.

| Scenario | Result | Goal |
|---|---|---|
| `sites` | Worst 3.9 s for the zone and 12.7 s for the restart; p99 745 to 810 ms during the outage | 3 s; 15 s; 250 ms |
| `sites-small` | 1.5 s; 8.2 s; 250 to 264 ms | The same |
| `failover` | Worst 1.8 s; ready after 29.7 s | 1.5 s; 10 s |
| `degraded` | Worst 1.4 s with delay, 3.3 s with loss, 3.9 s at 10 Mbit/s | 3 s |
| `restart` | Ready after 17 s; worst 20 s; the backlog remained after 40 s | Backlog gone in 30 s |
| `burst` | 8.1 s | 3 s |
| `overload`, for 45 s | About 3,090 syncs/s; recovered within 3 s | 5 s |

## After the client's change

`649f174c` stops the Java client from doubling its delay across a lost zone's gateways. These are single runs of `9d5f32e9` at `scale=0.2` on 32 CPUs, with no violation.
They did not alternate with the runs above, and the build has other changes too.

| Scenario | Measured | Goal |
|---|---|---|
| `sites` | Worst 1.3 s for the zone and 7.7 s for the restart; p99 213 to 246 ms during the outage, and up to 671 ms around the zone's return | 3 s; 15 s; 250 ms |
| `sites-small` | 1.2 s; 6.3 s; 185 to 205 ms | The same |
| `failover`, plain client | Worst 7.4 s; ready after 19.5 s; waits of up to 2.7 s after the node's return | 3.5 s; 10 s |
