# 24 machines at full size

## Questions

One machine cannot hold these: six nodes with a twelfth of the members already took 8 minutes to load on 32 CPUs ([age](age.md)).

1. Does enrolment keep its rate up to 24M members, now that the apply loop reads no store per member? It ran at 14,000 a second before.
2. Does a second responder beside a slow one bring the p99 of `national` under 100 ms? Only separate machines differ in speed as real ones do.
3. Do 24 machines serve six times the syncs of 3?

The smallest cluster for the first two is the scenario's own: 24 servers of 4 cores, and 4 load machines of 8.

## Runs

All at `abec770a`, on AMD EPYC virtual machines in three zones, with 6 GiB heaps and a round trip of at least 3 ms. The hosts were contended: over the load and `national`,
stolen time was a median of 19% of the servers' busy time (1 to 43%), and 21 to 65% of the load machines'. In the earlier reduced run most machines had at most 5%.

| Step | Result |
|---|---|
| Enrolment of 24M members | 13.5 minutes; a steady 32,000 a second. The apply loop of a sampled node was 53% busy. 0.2.0, without the index of names, took 7 minutes on other machines. |
| 300M facts | 9.3 minutes |
| `national`, with the leader's machine destroyed in second 30 | Median of each second's p99: 194 ms before the fault, 181 after it. Median wait 70 ms. Worst wait 3.8 s; the p99 was above 250 ms for 10 s. |
| Its backfill of 30M rows | Saved in 180 s, reflected in 273 s |
| Its history | No violation in 22.4M verdicts, with 23 nodes audited |
| `capacity` for 90 s, 240,000 members, not checked | At 3,600 syncs/s the four shards had a p99 of 374 to 522 ms; at 1,800, 254 to 324 ms |

So enrolment keeps its rate, and the other two goals are missed. No rate met the limit of 100 ms, so there is no ratio, and the run on three machines was dropped.

## Is it a regression?

0.2.0 held 3,000 syncs/s at a p99 of 82 ms on 24 other machines. The new second responder adds work, so it was a suspect. Only the same machines can tell that from contention.
Nine servers and one load machine ran `capacity` at 700 syncs/s for 40 s, with 60,000 members and 2,000 devices. The histories were not checked.

| Order | Build | p50, ms | p99, ms | Mean of the stage `rows`, ms |
|---|---|---|---|---|
| 1 | `abec770a` | 26 | 111 | 7.7 |
| 2 | `a5388061`, without second responders | 29 | 115 | 12.4 |
| 3 | 0.3.0 | 86 | 318 | |
| 4 | `abec770a` | 39 | 188 | 13.8 |
| 5 | 0.3.0 | 38 | 132 | |
| 6 | `abec770a` | 52 | 178 | 17.6 |
| 7 | 0.3.0 | 49 | 166 | |

One build varies more between runs than the builds differ. Runs 4 to 7 followed a restart, and there 0.3.0 had the lower p99 twice. These runs show neither a regression nor a gain,
and they do not exclude a regression that appears only at 24 nodes.
