# Suspected faults of the log, the stores and their tests

A model examined these by reading the code, except where a run is named.

| Id | Suspicion | Result |
|---|---|---|
| K4 | Two forks share an index and a system time | An entry's time is the majority's clock, or its predecessor's plus 1 µs if that is later. Entries with content in two forks therefore agree only if that clock is behind in both, outside A3. Not run |
| K5 | A paused candidate counts a forgotten vote | `VoteDeadline` uses the monotonic clock, which SIGSTOP does not stop. It takes a suspended machine, outside A7. Not run |
| K15 | A running replica answers wrongly for 0.4 s | It takes a wrong computation, outside A1. The 0.4 s grows if the reports' thread gets no CPU. What gateways cached from it is now [dropped](bugs/K19-cache-outlives-diverged-replica.md) |
| K18 | A wrong background evaluation reaches all replicas | It takes a wrong computation on the driver, outside A1. No check was added |
| K65 | `pendingRecompute` has no bound | True: under load, sweeps keep only a tenth of their speed. The answers are flagged meanwhile, which is the promise. Not measured |
| K85 | Opening partitions before the catalog failed a test | That change is not in the code. An earlier topology can name other partitions, which would explain it |
| K86 | 22 partitions diverged after an upgrade | Not seen again. Every round of [`FileFaultTest`](file-faults.md) kills all nodes, and none ended in a dispute |
| K92 | Restores under faults use `--keep-tokens` | The option changes only the secret in the new configuration, and `RestoreTest` covers the default. Unchanged |
| K96, K97 | CI skips the long fault tests | `.ci/run` now runs the four of them. More seeds, more than five nodes and the standard population were not run |
| K98, K99 | No full disks, I/O errors or clock steps under test | `FileFaultTest` and `DamagedFileTest` inject I/O errors. Full disks, `EMFILE` and clock steps were run with scripts outside the repository |
| K102 | Fixes without a test | Added `RaftInboxTest.resentEntriesAreAcknowledgedOnlyOnceSynced`, which was not run against the old code. The others still have none |
| K105 | RocksDB's behaviour was not read | `StoreTest.lossOfUnflushedWritesIsNoEdit` checks the sequence numbers on which [K17](bugs/K17-fault-below-a-commit.md)'s fix depends. Its source was not read |

Not examined: K74, K75, K76, K79, K83, K84, K95, K100, K103 and K104.
