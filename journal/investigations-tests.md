# Investigations of unexplained runs and of weakened tests

A model developer made these on 8 CPUs that the nodes, the load generator and other work shared, at load averages of 44 to 145. Each node of
a scenario had a 1 GiB heap. The waits are no measurements.

## Scenarios

| Scenario | `scale` | Verdicts checked | Violations |
|---|---|---|---|
| `storm`, `split` | 0.25 | 1.4M each | None |
| `silent-pharmacy` | 1 | 152,000 | None |
| `chaos`, with five faults | 1 | 7.0M | None |
| `evening`, all 20 minutes, on 24M facts | 0.1 | 1.3M | None |
| `overload`, two checked runs | 0.25 | 22M and 25M | No wrong answer; **the recovery exceeds 10 s** |

Only the second `overload` run had the checks that K101 added.

| `overload` run | Load average | Backlog gone, s | p99 back at 250 ms, s | Compaction CPU per sync, µs |
|---|---|---|---|---|
| f494c67f | 126 | 7.0 | 29 | 367 |
| c4abad4d | 93 | 12.8 | Not within 30 | 631 |
| About 8ec96d8a, unchecked | 145 | 14.5 | Not within 30 | 820 |
| Release 0.2.0, unchecked | 44 | 4.7 | 19 | 518 |

The scenario assumes 4 CPUs and a 3 GiB heap per node, and `scale` reduces neither its 20,000 rows/s nor the 300 syncs/s after the overload,
which here are half or more of the capacity. That explains a miss in every run. **It does not explain** why the second and third runs fell
to about 250 syncs/s near their end and stayed there. One had long collector pauses and the other did not. Other work on those CPUs, and costlier
compactions, are both possible; 60743526 is the only change to the store between the first two runs. The limit was not changed.

## Unexplained violations

| Id | Attempt | Result |
|---|---|---|
| K74 | `national` at scale 0.002 on three nodes of c877bb1 | Reproduced: 34,905 violations, all `FRESHNESS`. With only b267a6f6 applied to the checker, the same history has none. The original history and its size were not available. |
| K76, freshness | The same on c8c629f | Reproduced: 34,790, and none with b267a6f6. The check that did not finish was not reproduced. |
| K76, schema | A history from before cfa61a9a, which renumbered a field of the compact format | Its own build finds no violation. 397ad29e finds 1.27M in it, and no valid signature. |
| K75 | Members without a visit get a row every few seconds, while other rows keep their partition from falling quiet | Reproduced: a poll saw one pending for 621 s. Reads as of 1 µs before each row show that 32 such members were each current 7 to 35 times in 700 s, for moments that the polls miss. Thirty were pending for at most 113 s at a time. **Two showed 151 and 288 s, which is unexplained.** The poll is unchanged. |

## Tests

| Id | Result |
|---|---|
| K89 | `MemberModel` still calls the rule engine. The history checker has its own rules and its own `evaluateStanding`, and passed 12 seeds of `RandomHistoryTest` with the checks of K101. |
| K90 | The change was right: K74's history shows that the earlier checker flagged ordinary SNOMED CT conditions, against the manual. It still does not model displays. |
| K91 | Read again. `ReissueWorkload` asserts more than before, and `TabletResilienceTest` keeps its assertions with 60 members. |
| K92 | `LongFaultTest` now also runs the default restore: old tokens get 401, and tablets that register again resend each action once. The poll in `OperationsTest` stays. It follows the assertion on the node's answers, and setting a store aside is promised only after a majority has contradicted it. |
| K93 | [Admission](investigations-gateway.md) has successors. The negotiation of engine versions no longer exists, and `ReplicaTest` covers what replaced it. No successor of `ReadLatenciesTest` was identified. |
| K95 | `overload` now has checked runs at a probed capacity; see above. `failover` was not run. |
| K96 | All eight planted bugs were run and caught. CI still only checks that they apply: they take 12 minutes. |
| K97 | `LongFaultTest` passed with 120 s of faults per case. `national` at scale 0.005 on 12 nodes had no violation in 1.4M verdicts. A destroyed machine, the standard population and `rules upgrade` under faults were not run. |
| K98 | `ReviewWorkload` now reads notices, and races a resolution with a split: 86 rounds under faults passed. `TabletAppFaultTest` covers the tablet app. The rest is still [not checked](../docs/guarantees.md#not-checked-under-node-faults). |
| K99 | Unchanged in the simulator. [File faults](file-faults.md) have their own tests. |
| K100 | `evening` and `storm` were checked at the sizes above. `restart`, `burst`, `large-chart` and 300M verdicts were not. |
| K101 | The checker now compares the content of evidence with what was sent, and bounds a new version's watermarks from below; `CheckerTest` has a corruption for each. It also requires `cannotAssess` on a firing rule if recoding an unclassified record changes the conclusion, which no test has shown to fail. The [other omissions](../docs/guarantees.md#the-history-checker) remain. |
| K102 | Not examined beyond [the log's](investigations-durability.md) and [the gateway's](investigations-gateway.md) results. Most of those fixes still have no test. |
| K103 | `ReviewScenarioTest` has the [surviving bug's](investigations-rules.md) case; it was not planted again. The three unsimulated parts run only on real clusters, in the fault workloads. |
| K104 | The browser test now also pauses each node's process. The two changed checks in `OperationsTest` were read, and lose no strictness. The run on 2 CPUs was not repeated. |
| K105 | An older version of RocksDB's `stringappend2.cc` appends operands in order and never merges partially. HL7's text of A40 (hl7.eu) merges MRG-1 into PID-3, as `IdentitySegments` does; A18, A39 and A43 go to a steward. The MLLP bytes match Oracle's adapter manual. RocksDB 11.8.1 itself, the MSH and PV1 fields and FHIR's JSON format were not read. |

## A check that was widened

The simulation required a changed input of the rules for each `pendingRecompute`. Since [H6](bugs/H6-retraction-after-rule-removal.md), any replaced fact
also sets it while an applied action cites a record that no rule reads. Seed 119 showed that after a change of scheduling. The model now accepts
that case, and the manual states it. Narrowing the flag would need the cited records in each member's state. An outdated answer without the flag still fails.

## Three tests that failed once under load

| Test | Cause | Reproduced by | Fix |
|---|---|---|---|
| `NetworkFaultTest.entryInFlightCommitsOnce…` | The test. It discarded both followers' traffic before submitting, so a slow submission found no leader and was never in flight | A 1.5 s sleep before the submission, with the same message | The proxies start to discard at the entry itself |
| `TwoRolledBackDisksTest.replyThatPredates…` | The test. Its entry can commit only in the leader's term, and a pause ended that | Pausing the JVM for 0.7 s of every 1.5 s, with the same message | It starts over if the term ends during its setup |
| `TwoNodeStatusTest.currentSecretServes…` | The product. One failed poll made a starting node count as stopped, and the sole voter put its wrong secret in force | `ReportDecisionsTest`, from the status in the failure | A node without a report counts against a change for 30 s |

The second test first got an election timeout of 2 s. That passed under the pauses, and two models read it as equally strict, but it also passed without the rule that it checks.
Only running the mutant showed that.
