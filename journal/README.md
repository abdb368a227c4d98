# Journal

One entry per design decision: the problem, the options with their measurements, and what failed. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.
[bugs](bugs) has an entry for each bug, named by its id. The patches of testers' scripts that some entries name are in commit 5f222b59.

## The sync

- [Where the time goes](where-the-time-goes.md)
- [Where the visit sync's time goes](visit-sync-time.md)
- [Rule input snapshots, horizons and the member cache](rule-input-snapshots.md)
- [One commit per sync](one-commit.md)
- [The sync path](sync-path.md)
- [Where a sync's CPU time goes](sync-cpu.md)
- [Pushed versions, fewer hand-offs and fewer objects](sync-redesigns.md)
- [One apply loop, flat heads and pushed rows](apply-loop.md)
- [Flat events](flat-events.md)
- [The compact sync representation](compact-sync.md)
- [The incremental sync](incremental-sync.md)
- [Package signing](package-signing.md)
- [The gateway's connection path](gateway.md)
- [HTTP/3](http3.md)
- [Uploads on a poor link](poor-links.md)
- [The storm's slowest 1%](storm-tail.md)
- [The chart in the package](charts.md)
- [Charts on the replicas](charts-on-replicas.md)
- [Findings as offline commands](findings.md)
- [Explaining conflicts, and telling a device that a decision was undermined](notices-and-reviews.md)
- [Notices that follow the clinician, and erasing after a recall](notices-by-clinician.md)
- [Late attempts](late-attempts.md)

## Rules and evaluation

- [Rule engine](rule-engine.md)
- [Evaluation that costs what changed](incremental-evaluation.md)
- [Findings without a read of the chart](blind-findings.md)
- [Background recomputation](recomputation.md)
- [Resolving drug codes](terminology.md)
- [Records that rules do not understand](unknown-records.md)
- [Searching the readings of partial dates exactly](partial-dates.md)
- [What the console explains](console-explanations.md)

## Feeds

- [Feeds: turning files and messages into revisions](feeds.md)
- [The cost of a fact from HTTP to disk](ingestion.md)
- [The cost of a claims row](claims-row.md)
- [Visits, orders and lists as reduced events](records.md)
- [Visits, orders and lists under inputs that they were not written for](records-on-a-cluster.md)
- [One withdrawal policy, and resolutions that select a reading](withdrawal-policy.md)
- [Disputed records](disputed-records.md)
- [Security labels](security-labels.md)
- [References by identifier, and codes that change a fact's meaning](fhir-meaning.md)
- [Files that may be incomplete](file-completeness.md)
- [Listener sessions limit the watermark](listener-sessions.md)
- [The public samples under each release](sample-comparison.md)

## Identity

- [Patient matching](patient-matching.md)
- [Probable matches](probable-matches.md)
- [Filing a record under the right patient](right-patient.md)
- [Enrolment and matching in bulk](enrolment.md)
- [Ordering a split against concurrent writes](split-guard.md)
- [Split targets, visits and placeholder demographics](split-targets-and-placeholders.md)
- [A split restores what the other person's rows withdrew](splits-restore-records.md)

## The log and the cluster

- [One log, a catalog on every node, and partitions](architecture.md)
- [Design review](design-review.md)
- [The Raft library and its transport](raft-library.md)
- [The cost of a replication round](log-rounds.md)
- [Cluster clock](cluster-clock.md)
- [One failure detector](failure-detector.md)
- [The identity of a history, and changes of voters](history-identity.md)
- [A voter that returns with an old or empty disk](returning-voter.md)
- [Two rolled-back disks](two-rolled-back-disks.md)
- [No zone commits alone](voters-and-zones.md)
- [Zones and distance](zones.md)
- [Restarting under load](restart.md)
- [A restart while a zone is lost](restart-during-outage.md)
- [Placement as logged data](placement.md)
- [Applying the log, and rebuilding a replica](replica-rebuild.md)
- [One member must not halt a partition](halted-partitions.md)
- [A repair that always fails](failed-repairs-at-startup.md)
- [Scrubber](scrubber.md)

## Storage

- [One RocksDB per partition, without a write-ahead log](storage-engine.md)
- [One appended value per chart, behind a write ring](storage-layout.md)
- [Bounded charts and bounded work](chart-storage.md)
- [Ten years of five-minute readings](long-lived-charts.md)
- [History stays in the partitions, compacted lazily](history-layout.md)
- [Merging sorted runs by size](compaction.md)
- [Memory, scrubs and copies of large stores](large-stores.md)
- [Lists whose first page has the first items](list-indexes.md)
- [The event feed, the worklist and decision counts](event-feed.md)
- [What grows with age and width](age.md)
- [The continuous archive](archive.md)
- [Restore](restore.md)

## Load and scale

- [Baseline](baseline.md)
- [Admission](admission.md)
- [One budget for background work](background-budget.md)
- [Keeping flushes, merges and recomputation away from syncs](background-scheduling.md)
- [Scaling from 3 to 24 machines](scaling.md)
- [24 machines at full size](national-0.4.0.md)
- [Comparing the builds of 0.4.0](speed-comparisons-0.4.md)
- [The PostgreSQL peer](postgres-peer.md)
- [Load generator](load-generator.md)

## Access and the applications

- [Single sign-on](single-sign-on.md)
- [Sign-in links](sign-in-links.md)
- [Renewing certificates](certificate-renewal.md)
- [The audit of writes](write-audit.md)
- [The storage secret of an upgraded cluster](storage-secret-after-upgrade.md)
- [Encrypting a tablet](tablet-encryption.md)
- [The tablet app's state machine, and sealing what a clinician leaves behind](tablet-state-machine.md)
- [Web applications: toolchain and offline design](web.md)

## Checking

- [The history checker](checker.md)
- [The checker's model of dates between their extremes](checker-partial-dates.md)
- [Simulating the core](core-simulation.md)
- [The simulation's model of restored records](simulation-of-restored-records.md)
- [Fault verification](fault-verification.md)
- [What checks each promise](promise-coverage.md)
- [Assumptions read against their sources](specification-review.md)
- [The duration of the tests and of `smoke`](test-duration.md)
- [The cluster cases against release 0.1.0](cluster-cases.md)
- [The promises of 0.4.0 under faults](release-0.4.0-promises.md)
- [The earlier testers' scripts against 0.4.0](release-0.4.0-scripts.md)
- [The testers' scripts against 0.5.0](release-0.5.0-scripts.md)
- [Checking that 0.4.0 replaces the earlier releases](release-compatibility-0.4.md)
- [Keeping the answers of 0.4.0](release-compatibility-0.5.md)

## Investigations

- [Leads for 0.6.0](leads-0.6.md)
- [Leads for 0.5.0](leads-0.5.md)
- [Leads on identity](leads-identity.md)
- [Leads on loading and the tablets](leads-loading.md)
- [Leads of the core, history and rules testers](leads-rules.md)
- [Leads on translating](leads-translating.md)
- [Leads on the gateway's limits](gateway-leads.md)
- [Faults of files: the leads that were followed](file-faults.md)
- [Documents that disagreed](investigations-documents.md)
- [Suspected faults of the log, the stores and their tests](investigations-durability.md)
- [Suspicions about the gateway, memory and the server's tests](investigations-gateway.md)
- [Investigations of the rules, the simulation and the checker](investigations-rules.md)
- [Investigations of unexplained runs and of weakened tests](investigations-tests.md)
- [Open bugs of the sync](open-sync-bugs.md)
- [Gaps in syncs, access and restores](sync-and-access-gaps.md)
- [Recorded reports that needed no fix](reports-judged-not-bugs.md)
