# The event feed, the worklist and decision counts

**Problem.** A decision was visible only to someone who opened that member, so it did not reach those who must act.

- **Partitions write the index with the change** (`FeedIndexer`), so the feed is as durable as what it reports. That adds
  two or three writes per recommendation version, and one per sync with actions. The effect on capacity is not measured.
- **Webhooks are readers of the feed on the leader,** delivered at least once. They are sequential, which preserves
  order but limits a subscription to one event per round trip.
- **The feed starts at the upgrade.** Earlier history is not indexed.

**Limits.** The worklist's `delivered` inspects the four syncs after a version was issued. Page boundaries can differ for
an `asOf` that is more than 10 minutes old. Its latency on a large population is not measured.

**Checks, one run each.** The npm package `standardwebhooks` verified all 122 deliveries while the leader was killed, and
they matched the feed. HAPI FHIR's validator accepted two Tasks with warnings only, and rejected an invalid control.
The `visits` scenario (a kill, a restart and a wipe) had no violation in 1,963 charts, 884 findings and 16,166 events.

## What it cost without a consumer

The leader's `outbound` thread took 293 µs per sync at 1,800 syncs/s, and 1.5 ms in `storm`. In a profile, 476 of 580 µs were the gauge of the oldest undelivered alert, and 378 of those were seeks.

**Wrong guess.** The running totals of decisions looked like the cause, since they read every action. They were 78 µs.

| Cause | Change |
|---|---|
| A scan read 8 rows from each of 64 partitions, and kept those below the lowest last key. One entry fills a long run in one partition, so it made 8 seeks per row. | `MergedScan` buffers each partition and reads each row once. |
| The gauge walked all delivered alerts again every 10 s, since keys are pruned only after 10 minutes. | It resumes at the last first item. That needs "undelivered" never to come back, so a decided version now counts as delivered. The default first page of the worklist resumes likewise. |
| Counting and pruning ran at any load. | Each takes 1% of a thread while the process uses over a third of its cores. That still counts over 100 million actions a day, by the 3 µs per action of a local profile. |

Counting in apply was rejected without a measurement: it adds a write per partition to every sync.

On 4% of the standard population, on four busy cores, the worklist's default first page took 199 ms on a follower's first request and 8 ms afterwards, so quiet followers now resume that search in the background too.
`severity=critical&disposition=open` took 44 ms and no filter 13 ms. At 20 syncs/s, a consumer that polls every 100 ms had each page's oldest event after a median of 93 ms, and at most 361 ms.
A page costs about 13 µs of CPU per event, spread over reading, unpacking, JSON and compression, so one consumer cannot follow more than about 300 full syncs a second.

## The reference model

`SimulationTest` now has findings with their disputes, and a consumer that reads pages of random size through random gateways under faults. The first attempt left the disputes out, and failed:
a disputed pulse makes every rule that reads results `cannotAssess` for the other person, because its marker names only the type. That is safe but broad, and the model now has it.
One seed of 130 reaches a split that restores a record between ids that their source had merged. The model lacks that, and checks such a run only up to the split.

## On the standard population

One unchecked run of `ba59c231` at 300 full syncs/s with charts. The worklist's first page, with a TLS handshake, took 100, 79 and 75 ms for the default filter, 88, 62 and 89 ms for open critical alerts, and 52, 42 and 39 ms unfiltered.
One consumer of all types read about 50,000 events/s while 60,000 were written, so its delay grew to a median of 2.8 s and misses the goal of 1 s. At 1,800 syncs/s, `outbound` took 90 µs per sync beside an overloaded cluster, and was not among the busiest threads without charts.

## The cost of a page

The aim was a page that is several times cheaper. **It became about 12% cheaper.** A warm node's profile for pages of 5,000 events, which are 3 MB of JSON:

| Part | Share |
|---|---|
| JSON | 36% |
| Reading 25 rows per sync, and its record | 19% |
| Unpacking actions and building events | 22% |
| zstd | 11% |
| Seeks in 64 partitions | 10% |

Reads, seeks and zstd are two fifths, so no renderer gains more than 2.5 times in this format.

| Option | Outcome |
|---|---|
| **Compress while rendering; cache field names; compute a cited version once; skip the member's state** | CPU ms per page, three alternating runs: 25.3, 28.2, 30.2 before; 22.0, 26.0, 25.3 after. A page also no longer allocates about 12 MB of large arrays, by their sizes. |
| Copy the text that a citation's actions share | Not built: it gains only where one recommendation has several actions, as in the simulator. |
| A second renderer, from the packed actions | Not built: by the profile under twice as fast, and the event's shape would be written twice. |
| Remove the fields that an event repeats in its `action`, or offer a compact page | Not built. Only that can gain several times. |

**A change of method.** A page took 90 ms in the run above, of which the server needs under 30. The simulator's consumer built a tree of all fields; since e8f827a6 it binds those that it checks to records.
That favours its delay, and delays before and after do not compare. I did not run the new server with the old consumer.

With both, one unchecked run of d9ea172a on the standard population at 300 full syncs/s had a delay of 187 ms at the median and at most 339 ms, and pages of 56 ms. At 1,800 syncs/s on busy nodes, the consumer read
31,000 events/s and fell behind.
