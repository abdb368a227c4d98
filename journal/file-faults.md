# Faults of files: the leads that were followed

`FileFaultTest` kills one, two or three nodes and starts them with one of six faults on one of 17 kinds of file. By default it runs four
seeded pairs per cluster size; `-Dfaults.roundCount=102` runs all, which has not been done yet. `BackupFaultTest` empties, shortens and corrupts every file of a backup.

| Lead | Result |
|---|---|
| Any exception in an election strands the candidate; `raft-meta.conf` can be emptied | Confirmed by tests, and fixed with [S1](bugs/S1-election-on-full-disk.md) |
| An empty MD5 file blocks later truncations | Ratis's listing, which failed on it, is no longer used ([S2](bugs/S2-snapshot-checksum-on-full-disk.md)) |
| `EMFILE` or another I/O error at a start counts as damage | No exception does any more ([E1](bugs/E1-read-error-truncates-log.md)). `EMFILE` itself was not injected |
| A permanent `EIO` in a store is never repaired | Confirmed as [SA3](bugs/SA3-unreadable-table-file.md) |
| A node without a catalog retries a copy that no node can give | By reading, true. After a failed copy it now replays the log. No test |
| `remove` of two nodes changes the first; `--set clusterId` is accepted | [OA9](bugs/OA9-remove-misreports.md) and [OA10](bugs/OA10-cluster-id-changed.md) |
| `waitingFor` is empty while a node is not ready | It now names the start. No test |
| Two clusters share a backup's temporary directory | Its name now has the history ([E9](bugs/E9-backup-of-another-cluster.md)) |

Not tried: snapshots over 1 MiB, 1,024 partitions, clock steps under load, a backup's replay behind an identity change, slow uploads during a stop,
failed writes to standard output, a watermark that jumps over facts which a restore lost, and role changes that `--keep-tokens` undoes.
