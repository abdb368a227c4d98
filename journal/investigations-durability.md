# Suspected faults of the log, the stores and their tests

A model examined these by reading the code, except where a run is named.

| Id | Suspicion | Result |
|---|---|---|
| K4 | Two forks share an index and a system time | [Reproduced and fixed](bugs/K4-forks-with-equal-times.md) |
| K5 | A paused candidate counts a forgotten vote | Run on five voters: in each of 10 rounds the leader was paused, then two others at about the election's time, and a fourth returned with an empty disk. All 895 acknowledged writes remained. The run does not show that a candidate held that voter's vote. A stopped monotonic clock, which is outside A7, was not run |
| K15 | A running replica answers wrongly for 0.4 s | Not run: it takes a wrong computation, outside A1. The manual again states the conditions of the 0.4 s |
| K18 | A wrong background evaluation reaches all replicas | Not run: it takes a wrong computation on the driver, outside A1. No check was added |
| K41 | Two replicas differ while the third is away | Run with an entry altered under a valid checksum, outside A1. A read got 503 until the third replica returned; then the cluster recovered by itself with the right fact |
| K65 | `pendingRecompute` has no bound | Not reproduced: in `storm` at scale 0.05, the slowest of 75 sampled rows was reflected after 18 s. There is still no bound |
| K71 | A plain client reaches a degraded node | In `degraded` at scale 0.01, all 1,900 syncs finished, the slowest in 1.9 s. An endless trickle was not run |
| K77 | Slow tablets sync twice | [K36](bugs/K36-slow-links-small-heaps.md); not run again |
| K79 | A cluster had stopped before its check; a check of 12 nodes did not finish | Not reproduced: after `chaos` at scale 0.05 on 12 nodes, with 7 faults, all were ready, and a separate check of 240,000 verdicts found no violation. The original stop stays unexplained |
| K83 | An overload during a partition hung | With 1,000 devices, 1,500 syncs/s offered and the leader cut off for 15 s, 324,900 verdicts had no violation. With a limit of 1,500 descriptors, the simulator aborted with "Too many open files". Neither run hung |
| K84 | 89 of 90 conflicts in `chaos` seed 1 | Reproduced on the parent of 797dc6cc without node faults. The same run with `invalidActionShare` 0 has 90, so the expectation was wrong |
| K85 | Opening partitions before the catalog failed a test | That change is not in the code. `restart` at scale 0.01 had no violation in 83,600 verdicts |
| K86 | 22 partitions diverged after an upgrade | Run from 0.1.0 and from 0.2.0 after `smoke`: one node was killed and replayed the log under this release, while the others kept their stores. No digest or scrub differed |
| K92 | Restores under faults use `--keep-tokens` | The option changes only the secret in the new configuration, and `RestoreTest` covers the default. Unchanged |
| K96, K97 | CI skips the long fault tests | `.ci/run` now runs the four of them. More seeds, more than five nodes and the standard population were not run |
| K98, K99 | No full disks, I/O errors or clock steps under test | `FileFaultTest` and `DamagedFileTest` inject I/O errors. Full disks, `EMFILE` and clock steps were run with scripts outside the repository |
| K102 | Fixes without a test | Added `RaftInboxTest.resentEntriesAreAcknowledgedOnlyOnceSynced`, which was not run against the old code. The others still have none |
| K105 | RocksDB's behaviour was not read | `StoreTest.lossOfUnflushedWritesIsNoEdit` checks the sequence numbers on which [K17](bugs/K17-fault-below-a-commit.md)'s fix depends. Its source was not read |

Not examined: K74, K75, K76, K95, K100, K103 and K104.
