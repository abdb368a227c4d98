# Faults of files: the leads that were followed

`FileFaultTest` kills one, two or three nodes and starts them with one of six faults on one of 17 kinds of file. By default it runs four
seeded pairs per cluster size; `-Dfaults.roundCount=102` runs all. One run of 303 of the 306 pairs, in parts (`-Dfaults.firstRound`), showed no failure; the last 3 for two nodes and the file `stores/digests` were not run. `BackupFaultTest` empties, shortens and corrupts every file of a backup.

| Lead | Result |
|---|---|
| Any exception in an election strands the candidate; `raft-meta.conf` can be emptied | Confirmed by tests, and fixed with [S1](bugs/S1-election-on-full-disk.md) |
| An empty MD5 file blocks later truncations | Ratis's listing, which failed on it, is no longer used ([S2](bugs/S2-snapshot-checksum-on-full-disk.md)) |
| `EMFILE` or another I/O error at a start counts as damage | No exception does any more ([E1](bugs/E1-read-error-truncates-log.md)) |
| A permanent `EIO` in a store is never repaired | Confirmed as [SA3](bugs/SA3-unreadable-table-file.md) |
| A node without a catalog retries a copy that no node can give | By reading, true. After a failed copy it now replays the log. No test |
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
| A slow upload during a stop | By reading, it is cut after 3 s, unacknowledged. Not run, and unchanged |

Not tried: a backup's replay behind an identity change.
