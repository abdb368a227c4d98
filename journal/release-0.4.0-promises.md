# The promises of 0.4.0 under faults

A model that had written none of the product listed what the brief and the manual promise, recorded clients' requests while nodes and zones failed, and checked the record against that list.
It fixed two of its finds itself, so those fixes have had no second reader.

## Promises

The earlier ones are those of [the first check](fault-verification.md) and `docs/guarantees.md`. These are new in this release:

| Area | Promise | Checked against |
|---|---|---|
| Resumable sync | A reply that is cut at any byte leaves usable verdicts, recalls and whole packages. Omitted versions and charts verify. | The signatures, the caseload and the identity changes |
| Renewals | A renewed package differs from a new one only in times and watermarks, and none is renewed across a key rotation. An action is revalidated against the original time of issue. | The same model as a new package; every verdict |
| Signals | A poll reports a critical version, a merge or a split. | The causes that preceded each `false` |
| Charts and findings | A chart has the current facts and the applied findings, and a section is stale while its source is behind. | The rows, watermarks and actions that were sent |
| Event feed | Every node has the same events in order, one for each action, version and identity change. A cursor works on any node. | Two consumers that change nodes with each page; the members' exports |
| Webhooks | They arrive signed, in order, at least once. | A receiver that fails one delivery in 200 |
| Reviews and reports | Each conflict and undermined action has one review. The worklist and the decision report are exact. | The actions, and later revisions of the results that they cite |
| Matching | Concurrent links, enrolments and automatic matches give a patient one member, and each reply is true. | Up to six requests per patient, each on another gateway |
| Zones | An acknowledged write is on disk in two zones, and the cluster serves without one. | Every acknowledged action and row |
| Halted partitions | A sync saves new actions, and gets every recall and the other members' packages. | The same model |
| Archive and restore | Answers up to the restored time are unchanged. A lost time or cursor gets 410, and tablets resend. | Two restores per run: to the end, and to a random time |

## Method

A run has three parts, on four CPUs that other work shared. The recorders are external to this repository, and share no code with the product.

| Part | Cluster | Faults |
|---|---|---|
| The new promises | Six nodes in three zones, each on an ext4 image, with an archive. Twelve tablets, 60 members with visits, and about 600 raced patients. | A zone is killed, paused, cut off, loses its unsynced writes, or returns with old or empty disks. A voter loses power during a zone's outage. All nodes lose power. All replicas of half the partitions stop. Then up to three random node faults at once. |
| The earlier promises | Three nodes in three zones, with the verifier of 0.3.0 and its model updated | Random overlapping kills, pauses, cuts, power losses and old disks |
| The simulator | Scenario `visits` | Its own |

The first part has 69 checks. For each, one record of a correct history is altered, and that check must report it. All 69 do.

## Finds

| Find | Result |
|---|---|
| One halted partition stopped the signals of every tablet. | [Fixed](halted-partitions.md#news) |
| A merge from a halted partition committed, and stalled the receiving partition for the rest of the halt. | [Fixed](halted-partitions.md#a-halt-that-spreads) |
| A batch that is resent with its `Idempotency-Key` is applied again, so its rows can be older than its reply. | It was a redelivery by design; see [RD38](bugs/RD38-resent-batch-is-applied-again.md). |
| A disputed weight makes `metformin-renal` `cannotAssess`, which then keeps its alert beside a newer normal result. | The flag covers the finding's type, not its code. The manual is corrected; a narrower flag would be better. |
| The simulator's checker accepted the recall of any action's package, and did not require that of a cited one. | Tightened |
| Pacing the requests of `TransportTest`'s silent gateways let doubling delays pass. | Its timeout is now 40 s, with which they fail. |
| With its CPUs starved, the cluster served almost no sync for the last minute of a run, although every node had replayed. Leaders changed, and readiness flapped. | Open. See the run with seed 206. |

No run had a lost or repeated action, a wrong verdict, package or event, a patient with two members, or an as-of answer that changed.

The first part's checker also had errors. It took a reply's time for that of a resent batch's rows, counted a merged member's versions twice, and expected a rule that cannot be assessed to withdraw its alert.
It also expected signals that the manual does not promise: of a halted member, and from a node that is paused or has stopped being ready. One exemption is a limit on time: a poll may miss its signal in the 7 s after a
partition loses its replicas, which are the 3 s of detection and one read's timeout. With those exemptions it still reports both halted-partition bugs in their histories.

The first workload corrected one result per member hundreds of times, and each correction undermined every earlier action again. Replay then took 95 s for 6,000 entries on the starved CPUs, and syncs outlasted
their clients' timeouts. That run had no wrong answer. Later ones send a new result half of the time.

## Runs

| Commit, seed | Sync attempts | Actions | Result of the first part | Other parts |
|---|---|---|---|---|
| e8515fb5, 101 | 4,925 | 4,607 | No signals beside a halted partition | Passed |
| 44aa36db, 102 | 6,970 | 5,856 | The halt spread | Passed |
| b777ad72, 103 | 5,584 | 4,731 | Passed with the exemption of 7 s | Passed |
| 7c78172d, 104 | 6,901 | 6,111 | Passed. Replicas and votes moved after 5 s; no halt | Not run |
| e3203bbe, 105 | 6,378 | 5,467 | Passed | Passed after a correction of the verifier's model |
| 2edfe92e, 206 | | | **Failed**: not healthy 150 s after all nodes lost power, so nothing was checked | Not completed |
| fd573459, 207 | 6,268 | 5,185 | Passed after exempting a poll of a paused node | Passed after a correction of the verifier's model |
| 0b1a32e3, 208 | 6,221 | 5,481 | Passed | Passed |

The whole check passed again at `da1eba7b`, the last change of the nodes and clients, with seed 309.

During run 206 the machine's load average was about 290 on 32 CPUs, and a JVM took 40 s to start. It was not repeated under that load, so starvation is the probable cause, not a proven one.
Both corrections of the verifier concern disputes of claims. It had expected a second item while one was open, and had compared two claims without their values.

A separate run grew one voter to three under writes and killed it. Restores to four times before, at and after the growth gave the original facts.

## Not covered

- More than six nodes, distance between zones, data beyond the caches, and more than about 25 syncs a second.
- Adding and removing nodes, upgrades, full disks and wrong clocks.
- The browser and Java tablets, HTTP/3, single sign-on, imports and MLLP. The first part uses a client of its own.
- Read notices and unscheduled access inside a sync, a finding's retraction, and its member after a split.
- Changes of visits in the first part. Another check found a wrong caseload after a restart (fe4d3b43), which none of these runs showed.
- Signals of changed visits and tokens, and their delay of one second.
- Candidates and their flags, links that lose their evidence, and suspended members.
- An archive in S3, its expiry, and altered objects.
