# The earlier testers' scripts against 0.4.0

**Problem.** Model testers wrote 131 reproductions, 26 record cases, 16 field and scale checks and a history verifier for 0.2.0 and 0.3.0. They are kept outside the repository.
Most had not run since sync, sign-in, matching and recovery changed.

**Method.** All ran on a machine of 32 CPUs with a load average of 90 to 350. The reproductions, record cases and field checks ran with `-XX:TieredStopAtLevel=1`, to save CPU time.

| Scripts | At 9480b5c2, before the adaptations below | At e055a2d3, with them |
|---|---|---|
| 131 reproductions | 125 pass. I9, K3, O5, O10 and K21 needed an adaptation. L9 timed out. | 130 pass. L9 timed out after 400 s again, and passed when run alone with the default compilers. |
| 26 record cases | All pass | All pass |
| 7 field checks | All pass, the four in a browser once they typed a passphrase | All pass |
| 8 scale checks | 7 pass | All pass |
| `age.js`, 1,095 days | Pass | Pass at 277df5a9 |
| 8 verifier runs | 4 without a report | 6 without a report. The disk run found the outdated caseload, and had no report at b5fca778. **The identity run has open reports.** |
| `test-checker.js` | 60 of 61 corruptions | 62 of 62 at b5fca778. On two other histories it missed corruptions or stopped, because it needs events that a short random run can lack. |
| `storm` and `split` at scale 0.05 | No violation, with the first fix below | Not repeated |

**Open.** In the identity run, the checker and the ledger put a steward's death on different members in three families. In each, a steward had declared a merged member alive before further splits.
In the one that was traced, the death left with the member that had brought it, as the manual says, so that member stayed deceased although the death had been reversed where it began.
The other two were not traced, and the checker was not changed. [An earlier run](fault-verification.md#recorded-histories-for-040) had the same kind of report.
The simplest case is the known issue MD1: removing a merged member's death leaves its survivor deceased. Refusing such an edit would fail a whole roster batch for one merged id,
so the fix should carry it to the survivor, and record that for a later split. That is not built.

## Product bugs that they found

| Found by | Bug | Fix |
|---|---|---|
| `age-restart-scans-past-visits.js` | One request built the whole filter of visited members: 3.7 s of CPU time after 30 days | [Each lookup builds a part](age.md#visited-members) |
| The verifier's disk faults | A late attempt of a superseded claim row reopened its decided dispute, and flagged two members | `ClaimMoves` ignores such a repeat |
| The verifier's disk faults, second run | **A wrong answer.** A recall reads the caseload as of its package. After a restart the cache knew no earlier change, and served that caseload as current, for up to 6 hours. | `CaseloadCache` treats every clinician as changed until the store was opened |
| A new test for NEW40 | `openapi.yaml` required `kind` in an update of a source, although the server did not | The schema |

## Adaptations

`release-0.4.0-scripts.patch` has them, after `verifier-0.4.0.patch`.

| Script | Why the original fails | The copy |
|---|---|---|
| Field checks in a browser | The app now asks for a passphrase | Types one |
| K3 | It reads the witness from `log/clean-stop`, which `log/exclusions` replaced | Reads that file |
| I9 | NEW8 refuses its first split | Expects the refusal and no effect, then splits the survivor |
| O10 | A node without a quorum answers a user's token with 503, [by decision](sync-and-access-gaps.md) | Expects that 503 without diagnostics, and 200 for `adminToken` |
| K21's control | An equal final result of another patient is [now disputed](withdrawal-policy.md#equal-records-of-two-members) | Sends a correction, which still moves it |
| O5 | 0.1.0 stored a stop like a hold, so a later active version is [disputed](withdrawal-policy.md#a-stop-that-010-stored) | **Weaker:** it accepts the alert if it is flagged, withdraws that reading, and then makes the original assertions |

The verifier's checker reported violations in four of its eight first runs. One was the reopened dispute. The others were gaps in its model:

| Report | Cause | The copy |
|---|---|---|
| `QUARANTINE_ITEM_MISSING` | A prefix retraction had already withdrawn one of two equal claims. Also, two patients have one open item per claim id. | Models both |
| `MEMBER_STATE`, and ten kinds that follow from it | It lacked NEW43's rule for a member without identifiers | Models the rule, and requires its quarantine item |
| `LOST_ACTION` | A 202 beside an unavailable partition acknowledged less than its request. The resend saved the rest. | Checks such a reply through `acknowledgedThrough` only |
| `test-checker.js` missed corruptions | It changed a survivor's copy of a merged member's action, which nothing checked, or a count that the history lacked | The copies are now checked, and the corruptions always apply |

## Tests of the bugs of 0.3.0

Each bug of 0.3.0's list was matched with a test by reading names and bodies. The fixes were not reverted to see those tests fail.
Six parts of NEW38 to NEW40 had none, and now have one: a name's second address, readiness and the exit status at SIGTERM, the default memory budget, an update without `kind`, and `overrideReasons`.
NEW39's HAProxy settings and the listener's drain time still have no test of their own.

| Bugs | Tests |
|---|---|
| NEW6 to NEW11 | `ProbableMatchTest`, `ImportWatermarkTest`, `SplitTargetTest`, `WriteAuditTest`, `VoterZonePropertiesTest`, `PlaceholderTest` |
| NEW12 to NEW18 | `PatientReferenceTest`, `ClinicalMeaningTest`, `RestoredActionsTest`, `IndexedListTest`, `ChartHistoryTest` |
| NEW19 to NEW22, NEW27 to NEW30 | `sessions-browser`, `console-session-browser`, `sequence-faults`, `TabletHandoverTest` |
| NEW23 to NEW26 | `notices-browser`, `TabletHandoverTest` |
| NEW31 to NEW36 | `console-member-browser`, `console-queues-browser`, `console-session-browser`, `console-browser` |
| NEW37 to NEW40 | `PrometheusTest`, `TransportTest`, `NodeCommandTest`, `NodeConfigTest`, `ImportWatermarkTest`, `CredentialAdministrationTest`, `CdsHooksTest` |
| NEW41 to NEW45 | `TwoRolledBackDisksTest`, `SplitTargetTest`, `DisputedRecordTest`, `RefusalAndDisclosureTest` |
