# Design review

## Problem

The first review had read a third of the system, and the fault checks had found no violation in 146 million verdicts. Neither says much about
the rest. Before the first release, models that had written none of a module read all its main files against the requirements and `docs/architecture.md`. They
sampled the tests. Others then read their fixes in `core`, `feeds`, `client`, `web`, `log` and `store`, and most of those in `server`.

Reading found far more than fault injection had. The defects needed a window of milliseconds, or input that the simulator does not generate.
The second readers found defects in fixes that were under an hour old.

## Wrong answers, data loss and outages

Each has a test that failed before its fix, unless marked.

| Module | Files read | Defects |
|---|---|---|
| `log`, `store` | 97 | See [the Raft library](raft-library.md#found-by-reading-the-source). A store without its manifest was reopened for ever. [Starved idle threads](storage-engine.md) held the store's lock. A start on a full disk exited. |
| `core` | 140 | See [the core simulation](core-simulation.md): a split missed the actions of members that had been merged in, a review was lost after a merge, and two warnings were wrongly absent. |
| `server` | 154 | A fact valid through 9999 could fail every sync of its member. An `Error` ended a background task for good. Gateways kept content that they had cached from a diverged replica (tested only in parts). A misspelled `asOf` was answered as of now. |
| `feeds`, `client`, `web` | 141 | See [feeds](feeds.md) and [the specifications](specification-review.md). An undated FHIR death counted as living. [A late attempt](late-attempts.md), found by the fault check, undid a later write. |
| `simulator`, `cli`, `benchmarks`, `testing` | 198 | The checker passed a node that had died, a read without `asOf`, missing pinned watermarks and two recommendations for one rule. The history could drop an exchange silently (no test). |

## Structure

The modules and the direction of dependencies were as drawn. Searches for uncalled methods and unread protobuf fields found dead code only in the simulator.

| Finding | Change |
|---|---|
| `LogCluster` wrote entries, chose thread priorities and prepared memos | `LogWriter`, `BulkExecutor`, `LocalReader`, and a delegating `NodeCluster` |
| `gateway.http` imported `cluster` | `CommitScope` moved |
| `MllpServer`, `FaultInjector` and `RecommendationJson` had second jobs | `Acknowledgements`, `NodeFaults`, `VersionCache` |
| Two `TlsFiles`, two `Timeline.of`, two test proxies, and child processes run in several places | One of each |

## Kept

| Finding | Reason |
|---|---|
| `DurableFiles` in `log` and `AtomicFiles` in `client` share five lines | Neither module may depend on the other, and they differ in permissions and temporary names. |
| The outbox exists in Java and TypeScript | Two runtimes |
| The simulator has a TCP relay besides the one in `testing` | Main code cannot depend on `testing`. |
| One revision sent for two patients is effective for both, and not flagged | A source that numbers records per patient would have every fact flagged, at quadratic cost. |
| A source that falls behind and recovers between two evaluations makes no member pending | The conclusions are the same. |
| A CDS device can learn that a member id exists | Unscheduled access already lets it name any member, and both are audited. |

## Not done

- The checker puts no lower bound on pinned watermarks, passes extra sources in a reply, and does not model record groups.
- A batch may touch any number of retracted groups, each of up to 10,000 records (RC48). Since then, over 200,000 such records get status 413: `BoundedReadTest#aBatchEndsByTheRecordsOfItsRetractedGroups`.
- An MLLP message that asks for no acknowledgement is retried without limit, and holds one of the 64 connections meanwhile.
- `cluster nodes remove` leaves the node in `definition.json`.
- The rules omit some secondary evidence: a diuretic gap, anticoagulant reversal, new fills after a discharge, and allergy criticality. Their codes were not checked against a terminology server.
