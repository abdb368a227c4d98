# Faults of files: the leads that were followed

`FileFaultTest` kills one, two or three nodes and starts them with one of six faults on one of 17 kinds of file. By default it runs four
seeded pairs per cluster size; `-Dfaults.roundCount=102` runs all. One run of 303 of the 306 pairs, in parts (`-Dfaults.firstRound`), showed no failure; the last 3 for two nodes and the files `stores/digests` and `tables`, which have a test method of their own, were not in it.
That run did not fail the JDK's positional, vectored and copying calls. With those, the 18 pairs that fail reads or writes of the segments and `commit-mark` pass too.

`BackupFaultTest` empties, shortens and corrupts every file of a backup. `BackupIoErrorTest` fails the reads, writes or syncs of one of ten kinds of file during a backup
and its restore, on one node. Of its 30 pairs, each run once, one failed: [SL10](bugs/SL10-unreadable-backup-is-kept.md).

| Lead | Result |
|---|---|
| Any exception in an election strands the candidate; `raft-meta.conf` can be emptied | Confirmed by tests, and fixed with [S1](bugs/S1-election-on-full-disk.md) |
| An empty MD5 file blocks later truncations | Ratis's listing, which failed on it, is no longer used ([S2](bugs/S2-snapshot-checksum-on-full-disk.md)) |
| `EMFILE` or another I/O error at a start counts as damage | No exception does any more ([E1](bugs/E1-read-error-truncates-log.md)) |
| A permanent `EIO` in a store is never repaired | Confirmed as [SA3](bugs/SA3-unreadable-table-file.md) |
| A node without a catalog retries a copy that no node can give | By reading, true. After a failed copy it now replays the log. Three nodes whose catalogs were all deleted served the same answers again (one run) |
| `remove` of two nodes changes the first; `--set clusterId` is accepted | [OA9](bugs/OA9-remove-misreports.md) and [OA10](bugs/OA10-cluster-id-changed.md) |
| `waitingFor` is empty while a node is not ready | It now names the start. No test |
| Two clusters share a backup's temporary directory | Its name now has the history ([E9](bugs/E9-backup-of-another-cluster.md)) |
| Role changes that `--keep-tokens` undoes | True: the earlier token works until the change is repeated, since the backup cannot know of it. The command and the manual now say so |
| A log that was set aside enters another history | Led to [SL1](bugs/SL1-torn-entry-blocks-growth.md) |
| Copies of a damaged segment fill the disk | [SL2](bugs/SL2-repair-fills-disk.md) |
| `cluster stop` on a full disk; failed writes to standard output | [SL3](bugs/SL3-stop-on-full-disk.md) and [SL4](bugs/SL4-failed-output-exits-with-0.md) |
| Two sessions overlap; a restore drops the mappings | [SL5](bugs/SL5-session-starts-before-close.md) and [SL6](bugs/SL6-restore-drops-mappings.md) |
| `EMFILE` on three nodes, in an election and at a start | They recovered with all 115 acknowledged writes (one run) |
| Snapshots over 1 MiB | They work: `ReturningVoterTest.emptyDiskReceivesASnapshotOfSeveralChunks` |
| 1,024 partitions | One node kept 106 writes across a kill under load (one run) |
| Clock steps under load | Five steps of one clock, of up to 30 days, with paused leaders: system time stayed within 70 ms, and no write was lost (one run) |
| A watermark jumps over facts that a restore lost | True over HTTP, where the source must resend as the manual says. `import` and `mllp` hold the watermark |
| A node exits if a write fails at its start | True. `FileFaultTest` expects that exit, and the next start serves |
| A slow upload during a stop | An upload of 8 s was reset, unacknowledged. The manual now states the limit of 3 s. A longer one would leave less of the 30 s before SIGKILL for the flush |
| A backup's replay fails behind an identity change | [SL7](bugs/SL7-backup-fails-behind-link-change.md) |
| `nodes add` and backups wait while the log is full | True, and fixed. With 787,000 retained entries, both completed and the cluster served again (one run) |
| Network partitions during changes of nodes | 12 drains and returns on four nodes, each with a node cut off for 5 s, lost none of 2,468 writes (one run) |
| Directories that 0.2.0 left in the states of S1 and S2 | Both served again under this release, with their acknowledged fact (one run each) |
| After a restore, a package that shows a lost merge is recalled only if the merge is repeated | The backup cannot know of that merge. `RestoreTest` shows that an action on a lost package goes to review, and that a merge recalls it |
| S9 can lose data | Confirmed as [E19](bugs/E19-frozen-voters-lose-write.md) |
| A deletion misses a diagnosis that 0.1.0 stored with two codings | Confirmed as [E18](bugs/E18-deletion-misses-stored-diagnosis.md) |
| A replay after 580 merges and splits took 59 s | A node that had missed 580 of them, on 12 members, was ready 28 s after its start on a saturated machine, with the same answers (one run). Replaying splits was quadratic, and no longer is ([I11](bugs/I11-replayed-splits.md)) |
| Java tablets of 0.1.0 and 0.2.0 | Across the cluster's upgrade and then their own, each of five actions was saved once with the expected verdict, and a split recalled its package (one run each) |
| Changes of more than eight nodes | Nine grew to twelve, and three voters were removed, one of them dead. Every node had all 289 batches, of which the slowest took 0.9 s (one run) |
| A backup of the standard population | On one node with a 1 GiB heap and no load, it took 47 s and its restore 37 s. 300 sampled members had the same facts and recommendations (one run) |
| A revoked admin vouches on a voter that has not restarted | A voter that was paused across the revocation, and resumed without a quorum, answered 503 to five attempts |
