# The cluster cases against release 0.1.0

## Problem

The fixes for the reviewed faults came with tests, but most of those had never run on 886f9c5, and eight fixes had none. A test
that passes on the faulty code proves nothing.

## Method

Each test was copied into a checkout of 886f9c5 and changed only as far as that API requires, and its failure message was read.
† marks the results of an earlier run ([history-identity.md](history-identity.md)).

| Case | Test | On 886f9c5 |
|---|---|---|
| A disk from before a growth | `HistoryIdentityTest`, grown in place there | The node is ready alone |
| It makes the others delete their logs | `ReturningVoterTest#oldDiskOfAFormerSoleVoter…` | Fails† |
| Growth through two voters | `MembershipTest#noChangeOfVoters…`, `PlannerTest#votersNever…` | The change is planned and accepted. The tests exclude the state; they do not reproduce the lost leader. |
| Two wrong clocks | `ClockFaultTest`, with sleeps for the missing status | System time is two days ahead |
| A restore | `RestoreTest` | 200 as of the lost interval, the revoked token works, no review, no recall |
| Resent batch; a million readings | `LopsidedInputTest`, one cluster for each method | A node exits; two exit |
| Prefix retractions | The same | A node exits |
| Swapped identifier fields | The same, and `LinkIndexTest` | Three nodes exit; the budget is ignored |
| A retraction under 100,000 actions | The same | A node exits |
| One record of 10,000 patients | The same | A node exits |
| A history of 50,000 revisions | The same | No reply in 3 minutes |
| 300 quarantine items of 1 MiB | The same | A node exits |
| 10,000 reissues | The same | 429 after 3 minutes |
| An abandoned request | `HttpsServerTest#handlerIsCancelled…` | Not run: a handler has no way to learn of it |
| Rules compiled in apply | `EnvironmentHistoryTest#activatedBundle…` | Apply compiles the bundle |
| Many versions of a member | `BoundedWorkTest#memberWithManyVersions…` | The row exceeds its bound |
| The entry limit | `SizeLimitsTest#batchWithin…` | 400, "entry of 36242631 bytes exceeds the limit" |
| Device `x:y` | `AccessRecordTest#separatorInAnId…` | Device `x` gets no package |
| A sole voter's damaged log | `ReturningVoterTest#singleVoterNever…` | Fails† |
| Stores ahead of the log | `HistoryIdentityTest#storesNeverServe…`, its older log | The node is ready |
| An edited store | `OperationsTest#storeEdited…` | The node answers with facts missing |
| Stale requests change the voters | `RaftInboxTest#staleRequests…` | Fails† |
| A snapshot's configuration | `MembershipTest#snapshotThatPrecedes…` | No configuration at the snapshot's index |
| Small entries fill the heap | `ReportDecisionsTest#logIsKept…`, at 58 bytes an entry | They are kept |
| Closing a voter deadlocks | `RaftInboxTest#closeCompletes…` | Fails† |
| Closing frees the write buffer | `RaftInboxTest#closeDoesNotFree…` | It is unmapped |
| A slow name lookup | `RpcTransportTest`, with a resolver provider | Another connection has no reply in 30 s |
| The signing library fails to load | `NodeCommandTest` | The node still runs after 2 minutes |
| Closing waits for a compaction | `StoreTest#closeCancels…` | It completes in all 8 attempts |
| A wrong memo | `RareInterleavingTest#restartedReplica…` | The replicas' rows differ |
| Tails on three old segments | None, because only their speed was wrong | |

Three new tests first passed on 886f9c5, or failed there for another reason:

- 160,000 swapped identifiers fit a 1 GiB heap. The test now sends 704,000.
- A closed store's `compact` throws there too, but only for the second column family. The test now checks that the input files remain.
- The first oversized batch used a field that 0.1.0 refuses.

## Two changed checks, read again

- 397ad29 gave a cut download 60 members instead of 20, and made a proxy pass `Content-Type` on. No assertion changed. Neither
  version showed that the download was cut after the commit rather than in the handshake, which the test now asserts.
- b267a6f made the checker treat any condition in a standard system as known, as the terminology page specifies. It still compares
  `cannotAssess` for equality, so the server can be wrong in neither direction.

## Visits and review scans

| Unbounded | Options | Chosen |
|---|---|---|
| A clinician's visits, cut silently at 2,000 | Refusing the schedule would break a pool of unassigned visits, and released data may already exceed it. | The reply names the first omitted start. The rows of moved visits count toward a second limit. |
| A member's visits | Cutting the list would change earlier answers, and a merge must see every clinician. | New visits and merges past 10,000 get 413. Released members stay whole. |
| The search for undermined actions | An index by version would add a write to every sync. | Each event's state names the latest decision, so the scan skips syncs without one. It stops after 1 GiB, and older actions then get no review. Not timed. |

## Supervisors and disputes

`SupervisionSimulationTest` runs the real supervisor, stores, audit and scrubber on an in-memory log. The seed orders their steps and
the faults, but retry delays use the real clock, so a seed need not replay exactly. 30 seeds passed. The two default seeds caught each of three planted
bugs: a dispute that suspends nothing, confirmation without agreement, and one vote counted as a majority.
