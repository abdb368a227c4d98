# What checks each promise

The ids are those of the list of 249 promises that 0.2.0 was reviewed against. At 257d741c, a model tester recorded clients' requests in seven runs
on three and five nodes, under 109 faults: kills, pauses, cuts, old disks, full disks and lost unsynced writes. No history had a violation, and the
checker detected all 54 corrupted histories. The five-node run had only 10 of the faults. An eighth run, on five nodes, added a pause and the only empty disk and drain, also without a violation.
Separate scripts then violated six of the promises that the histories check.

| Result | Promises |
|---|---|
| Held, in the part that the verifier exercises (98) | B2, B3, B5 to B7, B10 to B18, P1, P4 to P8, P10 to P13, P15, P20 to P24, P26, P27, P29, P32, P33, P38, P39, P42 to P58, P63, P64, P69, P70, P72, P77 to P89, P91 to P96, P98, P99, P101, P102, P124, P127, P128, P130, P131, P133 to P137, P145, P175 to P177, P204, P205 |
| Held in the histories, but violated by a script at that commit (6) | B9 and P31 (HF1); P9 (HF7); P28 (HF2, HF6); P97 (HF4, HF5, HF8, HF9); P146 (HF3, HF4). All but HF7 have since been fixed; the README lists what is open. |
| Not in a history (145) | Those below |

Other testers' finds in requests that the verifier does not send, such as imports, are not counted here; see [bugs](bugs).

## Promises that no history checks

The tests were matched by their cases' names. Most promises have several clauses, and a listed test need not cover each.

| Promises | Tests or trials |
|---|---|
| B1, B8 | Scenarios `storm` and `backfill`; `FreshnessTest`. The full size was last run for [0.2.0](../docs/sizing.md). |
| B4, P211 | `SimulateCommandTest`, `CheckerTest`; `simulator/planted-bugs` |
| B19 | The build; nothing to check at run time |
| P2, P3 | `RaftSettingsTest`, `RaftInboxTest`, `RandomFaultsTest`, `SubmissionTest` |
| P14, P206, P207 | `ReturningVoterTest`, `RecoveryPolicyTest`, `VoteGateTest` |
| P16 to P19 | `SupervisionSimulationTest`, `DigestVotesTest`, `ScrubberTest`, `OperationsTest`, `FileFaultTest`. Not the intervals. K16 and K17 are open. |
| P25 | `TimeLimitsTest` |
| P30 | `ReissueTest`, `ReissueWorkload` |
| P34, P35, P158, P170, P171 | `RecordFilingTest`, `RepeatedImportTest`, `RecordHistoriesTest` |
| P36 | `FormerReadingsTest`, `RecordFilingTest`, `ImportUpgradeTest` |
| P37, P142, P150, P164 | `ImportSafetyTest`, `ListenerTest` |
| P40, P41 | `SimulationTest`, `RareInterleavingTest`, `RecomputeQueueTest`. In one trial with a steady feed and 22 kills and pauses, members without a visit were pending for at most 28 s. |
| P59 to P62, P65 to P68, P71 | `BundledRulesTest`, `CodeListTest`, `ObservationJsonTest` |
| P73, P74 | `LostUpdateTest` |
| P75, P76 | `BundleCompilerTest`, `NextChangeTest` |
| P90 | `SyncExplanationTest`, `ReviewScenarioTest`, `LargeRowTest` |
| P100, P143, P144, P147 | `PatientIdentityTest`, `NumberAliasTest`, `ImportCommandTest` |
| P103 to P107 | `AdmissionTest`, `HttpsServerTest` |
| P108 | `ReportDecisionsTest`, `CatchUpPacerTest` |
| P109 to P113 | `HttpsServerTest`, `AccessControlTest`, `SizeLimitsTest`, `ObservationJsonTest`, `SyncJsonTest`, `CompactRequestTest`. Not each listed value. |
| P114 | `ConnectionLimiterTest` |
| P115 to P120 | `ChartStorageTest`, `BoundedWorkTest`, `SizeLimitsTest`, `LopsidedInputTest` |
| P121 | `OversizeChartUpgradeTest`, `ReleasedChartTest`, `MovedFactsReadTest` |
| P122, P123, P190 | `AccessControlTest`, `ApiContractTest` |
| P125, P229 | `ApiContractTest`. Not the logs, nor each listed metric. |
| P126, P138 | `ConfigureCommandTest`, `NodeConfigTest`, `MembershipTest`, `ServerTlsTest` |
| P129, P132 | `AccessControlTest`, `TokensTest`, `SigningKeyTest`, `KeyRotationWorkload` |
| P139 | `RedeliveryTest`, `FeedFaultTest`, `RepeatedImportTest` |
| P140, P141, P151 | `ImportWatermarkTest`, `ImportCommandTest`, `FhirReferenceTest` |
| P148, P149 | `QuarantineItemTest`, `ImportCommandTest`, `ReplayOrderTest` |
| P152 to P157 | `FhirReaderTest`, `FeedCasesTest`, `RecordHistoriesTest`, `ImportCommandTest` |
| P159 to P163 | `Hl7ReaderTest`, `Hl7ImportTest`, `FeedCasesTest`, `IdentityEventTest` |
| P165 to P167 | `MllpServerTest`, `MllpDeliveryTest`, `FeedFaultTest` |
| P168, P169 | `DelimitedReaderTest`, `DelimitedValuesTest` |
| P172 to P174 | `CdsHooksTest` |
| P178, P179 | `CodeTableLimitTest`, `TerminologyScenarioTest`, `UnknownRecordTest`, `RxNormImporterTest` |
| P180 to P182 | `TransportTest` |
| P183 to P187 | `TabletTest`, `PoorLinkTest` |
| P188, P189 | `TabletSequenceTest`, `TabletResilienceTest`, `LongFaultTest` |
| P191 to P200 | The tests in `web/src/test`, which `DemoTest` and `TabletAppFaultTest` run in Chromium |
| P201 | `DemoTest`. Not the installation of a missing tool. |
| P202 | `MainTest` |
| P203, P228 | `StartCommandTest`. Not the limit of 600 s. |
| P208 | `FileFaultTest`, `DiskSpaceTest`; the verifier's full disks |
| P209, P212, P216 | `HistoryIdentityTest`, `GrowthTest`, `RandomNodeChangesTest`, `MembershipTest`, `StoreTest`. K2 is open. |
| P210, P227 | `FailureDetectorTest`, `FailoverTest`, `NetworkFaultTest`, `LoadBalancerTest`. Not the times. |
| P213 to P215 | `PlannerTest`, `OperationsTest` |
| P217 to P221 | `OperationsTest`, `RestoreTest`, `BackupFaultTest` |
| P222 | `CrashTest`, `ReturningVoterTest` |
| P223 to P225 | `CompatibilityTest`, `ReleasedCasesTest`, `RecordedLogTest`, `ReplicaTest`, `RuleUpgradeTest`, `SplitAfterUpgradeTest` |
| P226 | `TwoNodeStatusTest`. O10 is open. |
| P230 | The runs of K37 and K38 in [investigations-gateway.md](investigations-gateway.md) |

## The verifier

`verifier.patch` adapts the review's verifier, which was written for 0.2.0; apply it with `patch -p1` to a copy. It adds lost
unsynced writes and full disks, which need root, loop devices and Python, and sources' links, unlinks, deaths and corrections. It changes these checks:

| | Change | Reason |
|---|---|---|
| 1 | A variant that no rule reads must be contradicting evidence. | rules.md, Terms; E13 |
| 2 | A merge passes a death on. A split moves merged members, their visits and deaths, and a new target starts from its origin. Traces follow that. | semantics.md, Identity. The manual does not define a merged member's own identifiers, so that part follows the code and is not independent. |
| 3 | An action has one *open* review, whose cause can become `split`; a notice needs a founded cause and a review that is open then. An undermining split needs an open review at its time. | semantics.md, Actions |
| 4 | `confirmedAt` needs a sync that cannot be older than the package. | semantics.md, trace fields |
| 5 | A reassignment issues a new token. The earlier one gets no package or notice, and all recalls. | security.md |
| 6 | Unscheduled access to a merged id must be audited for the survivor, in `memberIds`. | CHANGELOG, Access; IB9 |
| 7 | The ledger's disputes must be founded, and outside claims present and closed on time. They are a cause of change. Weaker: a rule that does not fire is checked in part if it depends on a once-disputed record, and `quarantinedCount` is exact only without disputes or beside a list of the same time. | semantics.md, Facts |
| 8 | Modelled facts start at most 24 hours ahead. | Later ones are now flagged (semantics.md, Facts). |
| 9 | Resolutions send `asOf`; a founded 409 `reviewChanged` is accepted, and closing an unseen cause is a violation. | semantics.md, Actions |
| 10 | The revoked-token corruption selects a revoked device. | A reassignment now also gives 401. |
| 11 | Reviews are matched without the cause suffix of `reviewId`; repeated as-of reads still compare whole ids. | semantics.md; 3b902729 |
| 12 | A cause that is concurrent with a resolution opens a review in the resolution's entry. | The same |
| 13 | Identifiers from a merge are not a member's own; a new target inherits a steward's death only from its origin. | 47bc8a73, f38afac2 (code) |

A second model tester compared the patch with the original. It removes no check and no corruption, but changes 7 and 12 accepted more than the manual
requires: 7 skipped the content of a rule that fires on a once-disputed record, and 12 accepted any member's split as the cause. The patch now checks both.
Five of the seven histories were checked again with it, and had no violation. `UNFOUNDED_DISPUTE` accepts a dispute of a withdrawn row, so it cannot report HF6.
