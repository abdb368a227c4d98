# Fault verification

A model that had written none of the system compared the promises in `docs/guarantees.md` with the
requirements and the other pages, injected faults under load, and checked each recorded history with
the history checker. It then wrote the fixes below, which have had no second reader.

Twenty runs with faults or overload were checked, with 100 million verdicts. One had violations.
After the later speed work, another such model made a [second check](#second-check), which found none.
Two more made the [release check](#release-check).

## Setup

- **One machine:** three nodes and the simulator on an 8-core, 32 GiB VM. At 300 syncs/s it was
  saturated, so a `chaos` run fitted only two or three faults. Later runs used lower rates.
- **Separate machines:** three 4-core VMs and an 8-core load VM, about 3 ms apart, with tunnels that use
  the same cores. 300 syncs/s was near their limit until the JIT had finished, after about 80 s.
- **Population:** that of `chaos` (120,000 members, 2M facts, 2,000 devices), with its client faults
  and a merge and a split every second. Separate machines also took 7,000 rows/s. Overload and
  failover used 200,000 members, 2M facts and 8,000 devices, without client faults or merges.
- Most runs lowered `flushIntervalMiB` and `logRetentionMiB`, to force truncation and copies. With the
  default 512 MiB, a restart replays more than it did here.

## Runs

| Machines | Syncs/s | Faults | Verdicts | Violations |
|---|---|---|---|---|
| One | 300 | `chaos` seeds 1, 2: 5 faults | 6.4M | 0 |
| One | 50 | `chaos` seeds 1 to 4: 29 faults, of all eight kinds | 7.6M | 0 |
| One | 300 | Pause of 70 s: leader, then follower | 9.2M | 0 |
| One | 150 | Empty disk, then old disk, while the only other complete copy was down. Both times the two nodes waited and named it. | 4.0M | 0 |
| One | 100 | During a checkpoint copy: source killed, target killed, source paused | 3.3M | 0 |
| One | 200 | Full ext4 disk: follower, leader, all, and a restart while full | 4.0M | **19** |
| One | 200 | The same, after the fix | 4.3M | 0 |
| Separate | 300 | Leader paused during the split; 3 full and 2 one-way partitions; clock ±1 h on leader and follower; power loss of one, then of all; 20 IOPS on each node in turn | 17.1M | 0 |
| Separate | 300 | 3 partitions, leader killed; no client faults | 8.2M | 0 |
| One, separate | 1,500 to 6,000 | Three [overloads](#overload), and [failover](#failover) | 27.0M | 0 |
| **Commit 740488d:** one | 50 | `chaos` seeds 1, 2: 26 faults | 4.0M | 0 |
| **Commit 740488d:** separate | 200 | Partition; power loss of one node 1 s before the split; leader killed; power loss of all | 5.1M | 0 |

Power loss dropped every unsynced write. After it hit all nodes, the first was ready in 31 s, and the
worst wait was 66 s. A single node was ready 32 s after a power loss or kill. Clock steps cost nothing
measurable. A leader with a slow disk handed over, with a worst wait of 9.4 s.

## Failures and fixes

| Found by | Defect | Fix |
|---|---|---|
| Full disk: `REFUSAL_APPLIED` | The gateway read the signing generation after the commit. The catalog had just failed, so saved actions got 503. The checker's message quoted an earlier 429, which first misled us to admission. | b3a5943. The other write routes were read for calls after the commit; none has one. |
| Power loss | A node replayed for 130 s, fell further behind, and was copied. A slice older than the catalog's last flush scanned all 40 sources; apply took 226 CPU-s, against 75 on the serving nodes. | 5129031 caches those periods. A later restart at the same rate took 34 CPU-s. |
| Partitions: waits up to 13 s | A cut-off node filled its sync queue and answered 429, which delays a client at every gateway. Clients also sent its whole share to one neighbour (214 against 100 requests/s). | d145669: 503, and a random second gateway. The two were not measured apart. |
| Reading, then a failing test | The first node of a grown cluster, wiped while the others were down, served a second, empty log. | 54f45ce. On several machines the operator must still copy `node.json`. |
| Reading, then a failing test | A reader could see part of a commit in `PutBuffer`. Flush, checkpoint and truncation drain it correctly. | 57924ae |
| Reading; not reproduced | `DirectorySync` missed a second change within one tick of the kernel's clock. | 5cd4bdd |
| Five runs without a result | The simulator's ZGC workers each grew to a quarter of the memory, and the VMs thrashed. | 6aaa9cd. The repeats also gave the nodes less memory; the one-machine `failover` was not repeated. |

In two scripted runs the load ended before the faults, and the final compaction hit a node that was
down. Their histories were checked afterwards with `--steps check`.

**"conflictCount is 89, expected 90"** in `chaos` seed 1 was judged a wrong test. Each of the 90 actions
was made invalid with probability 0.005, so 36% of seeds have one, and `invalid` precedes
`identityChanged`. The history check, which compares each verdict, had passed. The failing run was not
reproduced. Its replacement also dropped lost replies and resends, so it was less strict; 7648008
restores them.

## Failover

Commit f10e578, on three 8-core VMs with each node pinned to 4 cores and already compiled by the JIT.
300 syncs/s beside a 3M-row backfill; one trial each. The goal is 1.5 s.

| Fault | Worst wait |
|---|---|
| Leader killed | 0.65 s; 0.96 s while it restarted |
| Leader paused for 8 s | 1.47 s |
| Leader cut off for 5 s | 1.17 s |
| Follower cut off for 5 s | 1.28 s and **3.29 s**; the cause of the second was not found |

On the saturated 4-core VMs the same faults cost 2.1 to 7.8 s, and 8.7 s when the leader was killed
20 s after another node had returned.

## Overload

Two minutes of overload, then 30 s at a twentieth of the rate. The cap was the heap limit and a memory
budget of 512 MiB, without a cgroup. Capacity on these VMs was not measured; the offered rate assumes
100 syncs/s per core.

| Cores per node | Heap | Offered/s | Served/s | Resident memory | Last tablet finished after the overload |
|---|---|---|---|---|---|
| 1, on one machine | 1 GiB | 1,500 | 31 | 2.2 GiB | 94 s |
| 2 | 1.5 GiB | 3,000 | 187 | 3.2 GiB | 48 s |
| 4 | 2 GiB | 6,000 | 373 | 3.9 GiB | 39 s |

No node died, every tablet finished and no refusal applied anything. **Recovery within 10 s was
missed.** Nearly all devices are waiting when the overload ends, and they drain at the served rate. In
the 4-core run the load machine was saturated too (996 CPU-s in 159 s), so that figure is an upper
bound. In the 2-core run the single event loop got a third of a core and 3,800 connections were open,
so requests queued before admission and were hedged. More event loops are the next thing to try.

## Second check

The write ring, sync memos, key claims, compressed entries, hedged tails, digest confirmation, prefix
retractions and idle-priority threads all came after the first check. Nineteen runs were checked, with 46 million
verdicts and no violation, so the product was not changed. One further run, an overload during a partition,
hung in the simulator's proxy and gave no result.

The guarantees lacked the promises about concurrent writers, backups and changes of nodes. They also
said that nothing is stored that no client sent, although reissues derive revisions.

### One machine

`chaos` on an 8-core VM, for 200 to 400 s. Nodes had a 1.5 GiB heap, a memory budget of 512 MiB (once
128) and only the C1 compiler. `flushIntervalMiB` and `logRetentionMiB` ranged from 2 and 8 to the defaults.
The first three runs saturated the VM, so that one recovery took up to 141 s. The others had 100 actions
per sync and 1,000 live rows/s, and each drew all eight kinds of fault.

| Commit | Seeds | Nodes | Syncs/s | Faults | Verdicts | Violations |
|---|---|---|---|---|---|---|
| e96bb3d | 11, 12, 13 | 3, 5, 3 | 50 to 120 | 16 | 9.2M | 0 |
| e96bb3d | 21, 22, 23 | 3, 5, 3 | 20 to 40 | 65 | 2.7M | 0 |
| 77a935f | 31, 32, 33, 41, 43 | 3, 5, 3, 3, 4 | 20 to 50 | 121 | 5.7M | 0 |
| **a4de245** | 42, 51, 52 | 5, 3, 3 | 20 to 40 | 58 | 3.0M | 0 |

Seeds 33 and 52 aimed 90% of the live rows at visited members and made 30% change a recommendation, so
that syncs had to evaluate pending members. The worst wait of a run was 3 to 52 s; faults also hit all nodes at once.

### Separate machines

4-core VMs and an 8-core load VM, with `flushIntervalMiB` 16 and `logRetentionMiB` 48 or 96. The load was that
of `chaos` at 70 to 120 syncs/s, with further splits timed for the faults. Partitions were blackhole routes.

| Commit | Faults | Verdicts | Violations | Worst wait |
|---|---|---|---|---|
| e96bb3d | Leader paused for 4 s and for 70 s; leader cut off fully, outbound and inbound, each with a split; follower cut off; one link cut; clock ±1 h on leader and follower | 6.2M | 0 | 1.6 s |
| 77a935f | Power loss of the leader, then of all, while 480,000 members were enrolled. Under load: power loss of the leader, then of all; 20 IOPS on the leader, ended by a follower's power loss | 5.3M | 0 | 63 s |
| 77a935f | Full disk on a follower, the leader and all, with a restart while full; empty disk; old disk; a checkpoint copy whose target was killed and then cut off | 5.8M | 0 | 85 s |
| **a4de245** | Empty disk, then old disk, while the only other complete copy was down. A backup whose node was killed; another during a paused leader and a killed follower. An added node killed and cut off during its copy, then the leader killed. A voter removed while another was paused | 6.7M | 0 | 70 s |
| **a4de245** | While devices downloaded: 14 store files overwritten in places on one node, and two partitions' directories swapped on another. Under load: power loss of all | 0.9M | 0 | 38 s |

- Every run with a wait of 38 s or more had times without a quorum. After the power loss of all nodes under load, all
  replicas served again in 22 to 36 s.
- With an empty or old disk, both running nodes waited and named the missing voter.
- The swapped stores were discarded for their digests, and the damaged ones for their checksums.
- The killed backup failed and left no directory under its name. The other was restored to one node. For 8,000
  members, 24,000 reads as of its system time equalled the original cluster's, with 190,089 facts and 221,839 actions.
- **A node that was started on a full disk exited** with `No space left on device`, probably where it
  extracts RocksDB's library into its data directory. It lost nothing, but the manual had said that no restart
  is needed. The delay also shifted that run's later faults, so the lost disks were repeated in the next.

### Competing writers

The simulator's writers never compete, so a separate script sent these to different gateways at once, while
the leader was paused, killed, restarted or wiped:

| Concurrent requests | Expected |
|---|---|
| Three members enrolled with one identifier | One 200 and two 409; only that member gets its facts |
| Six revisions of a record, naming three patients who are being enrolled | Only the highest is effective; at most one patient has the record as of an acknowledgement |
| Three versions of a claim, each with a prefix retraction | Only the last version's lines remain |
| A merged into B and B into A, with a fact for each | One 200 and one 409; the survivor has both facts |

On 77a935f and a4de245, with three and five nodes, 11,980 rounds under 36 faults had no violation, and 88,000
repeated as-of reads were unchanged. With the conflict check of `ClaimTable` disabled, 295 rounds had 386.

### Planted bugs and access

On 77a935f the checker caught all five planted bugs, with 535 `LOST_WRITE` for the early acknowledgement, 25,947
without the vote gate, 12,874 `EXACTLY_ONCE`, 3,117 `SILENT_WIN` and 73 `AS_OF_CHANGED`. The patched jars were run
on the script's scenarios; the script itself was not.

On a4de245, all 53 operations were called without a token and with another device's, another source's, a
revoked, an auditor's and a steward's token. Only what `docs/security.md` lists got past 401 or 403. Truncated, deeply
nested, binary and 100 MB bodies, and 1 GB compressed, were refused within 0.3 s.

## Release check

The release's node code is c194b51. It replaced 98ec228 after two consensus defects were found by
[reading Ratis](raft-library.md#found-by-reading-the-source); no run below had shown either. No checked history of unmodified
code had a violation. On c194b51 they hold 44 million verdicts, and one further run is void.

The guarantees had no promise about quarantine, reviews, audit, revocation, key rotation or restored tablets, and the history
checker models none of them. Extending its model would have taken a second implementation of each. The
[fault workloads](../docs/guarantees.md#the-fault-workloads) instead give each round its own ids, so that its outcome can be asserted directly.

| Found by | Defect | Fix |
|---|---|---|
| Designing the workloads; then 1 of 4 trials | An attempt that waited in a paused node restored a visit whose cancellation had been acknowledged. | e20adf0: [late attempts](late-attempts.md) |
| Only 14 activations in 5 minutes, then reading | From the ninth bundle on, each activation compiled all earlier ones again. | ae861f2 |
| A void overload with 8,000 devices | The simulator's proxy reached 20,000 descriptors, and the run aborted. That is probably what hung the second check's run. | None; the limit is documented |

### Three and five nodes on one machine

The runs had 4 to 16 of a VM's 32 CPUs, shared with builds and other clusters at a load average of mostly 70 to 180. A node took up to 45 s
to start, so **few faults fitted into a run, the rates were low, and the waits say nothing about the product.** `flushIntervalMiB`
was 1 to 16 and `logRetentionMiB` 4 to 64, except in the overloads. The workloads and seeds 92, 97 and 98 used only the C1 compiler.

| `chaos` on | Seed | Nodes | Members | Syncs/s offered, served | Faults | Verdicts | Violations |
|---|---|---|---|---|---|---|---|
| e785c66 | 71 | 3 | 120,000 | 250, 90 | 4 | 4.9M | 0 |
| 98ec228 | 81 | 3 | 120,000 | 200, 140 | 5 | 8.7M | 0 |
| **c194b51** | 91, 92 | 3 | 40,000; 20,000 | 100, 88; 80, 79 | 11, of all kinds but a graceful restart | 7.0M | 0 |
| **c194b51** | 97, 98 | 5 | 20,000; 8,000 | 50, 49; 25, 25 | 10, of all eight kinds; seed 98 drew only the four that 97 had missed | 1.4M | 0 |

Seeds 92, 97 and 98 had 100 actions per sync. Each overload lasted 60 or 70 s, with the client faults of `chaos`, and cut off the
leader fully, outbound and inbound, and a follower fully. Nodes had 2 CPUs (1 on c8db0fd). The 10 s limit on recovery was lifted beforehand.

| Overload on | Devices | Syncs/s offered, served | Backlog gone after | Verdicts | Violations |
|---|---|---|---|---|---|
| c8db0fd | 2,000 | 2,000, 5 | 52 s | 0.5M | 0 |
| e785c66 | 8,000 | 3,000 | | None | **Void** |
| 98ec228 | 3,000, with 19,369 descriptors | 3,000, 22 | 117 s | 0.9M | 0 |
| **c194b51** | 2,000 | 3,000, 19 | 43 s | 0.7M | 0 |

| `LongFaultTest` on | Seeds | Nodes | Faults | Checked | Violations |
|---|---|---|---|---|---|
| Commits before 98ec228 | 2, 6, 7 | 3, 5, 3 | 34, of all eight kinds in each run | 16,111 rounds | 0 |
| Commits before 98ec228 | 4 | 3 | 8 | Restore: 8 tablets resent 3,263 acknowledged actions | 0 |
| 98ec228 | 84 | 3 | 12, of all eight kinds | 6,373 rounds | 0 |
| **c194b51** | 94 | 3 | 7, of all kinds but a plain kill | 3,822 rounds | 0 |
| **c194b51** | 95 | 3 | 5 | Restore: 16 tablets resent 3,850 | 0 |

About 60% of the rounds are single writes of `RefusalWorkload`.

### Can the checks fail?

On c194b51, `planted-bugs/run` caught four bugs: 73 `AS_OF_CHANGED`, 522 `LOST_WRITE`, 14,154 `EXACTLY_ONCE` and 2,545 `SILENT_WIN`. Our own
time limit ended it before the fifth. **Its scenario then missed `no-vote-gate`**, probably because the wiped node needed longer to start than the 18 s
for which the complete copy is paused. With a pause of 50 s, the checker reported 27,342 `LOST_WRITE`. Two runs of that scenario on earlier commits
ended without a report, because the damaged cluster never served again.

Each workload was run against a mutation, up to six at a time. Failed rounds were attributed by their assertion.

| Mutation | Failed rounds |
|---|---|
| `ClaimTable` finds no conflict | 56 of competing writers |
| A resent report counts as new | 103 of reissues |
| A resend reopens a quarantine item | 77 |
| The last review resolution stands; a resolution ignores `asOf` | 15; 53 |
| A revocation voids no concurrent request | 45 |
| A sync signs with the key of 0.1 s earlier | All but one |
| Activations are not exclusive; they make no member pending | 2; 14 |
| A read with `asOf` is not audited | The final audit |
| `Idempotency-Key` is ignored | 17 |
| A tablet resends placeholders for its decided actions | The restore test |
| 503 instead of 504 | 0 and 0, then 1 |
| Early acknowledgement | 0, then 10 |

The last two first survived, because no write was in flight through a long enough loss of the quorum, and the leader was never fully cut off.
Refused writes are now sent without waiting for each other, faults last up to 10 s and also hit all followers, and the runs that caught them drew only pauses or only partitions.

### Three and five voters on separate machines

A model that had written none of the system ran three voters and five voters on separate VMs, about 2 ms apart. Nodes had 4 cores
(3 in the first run of five) and a 4 GiB heap; each cluster had a load VM of 8 cores (6 on c194b51). The tunnels between VMs use the same cores, and
processors can differ by a factor of 2. With five voters, most faults hit two nodes at once.

The load was that of `chaos` at 220 full syncs/s beside 5,000 rows/s, with its client faults, two merges and splits a second, and an identity split
with offline tablets every 6 s. Every verdict was checked, and about 28% of the packages in full. `flushIntervalMiB` was 32 and `logRetentionMiB` 192
(256 on c8db0fd). Except on c8db0fd, `deadNodeTimeoutSeconds` was 45, so a destroyed machine's replicas moved.

The *common faults* were full, one-way and single-link partitions; 2% loss with 5% duplication and 10% reordering; 20 IOPS; pause and kill of the leader;
pause of followers; clocks stepped by ±1 h; a full disk on the leader, on all, and on followers that were restarted on it; power loss of a minority and of all;
and empty, then old, disks while the only complete copy was down.

| Commit | Voters | Seconds | Faults | Verdicts | Violations | Worst wait |
|---|---|---|---|---|---|---|
| c8db0fd | 3 | 690 | Common | 26.4M | 0 | 65 s |
| c8db0fd | 5 | 690 | Common; the VMs were saturated | 21.3M | 0 | 92 s |
| 98ec228 | 3 | 820 | Common; a machine destroyed and replaced | 28.1M | 0 | 167 s |
| 98ec228 | 5 | 820 | Common; two machines destroyed and replaced, with the power loss of all during their copies | 27.5M | 0 | 172 s |
| **c194b51** | 3, 5, 3 | 1,000 | Common; the leader's machine destroyed; two nodes added while it was down, with the leader killed at four voters and at five; a voter removed across the power loss of all | 35.0M | 0 | 97 s |
| **c194b51** | 5, 3, 5 | 1,000 | Common; two machines destroyed; one removed while both were down, and the leader paused as the voters changed; a new node added across the power loss of all | None | **Void** | 68 s |

**The last run has no verdict.** Its load and audit finished, every split had the expected trace, conflicts and recalls, and all five nodes were ready at the end,
but the machine time ran out during the history check, and the history was lost with its VM. No node's log in any run reported a diverged replica.

| Worst wait on c194b51, one run each | Three voters | Five voters |
|---|---|---|
| Partitions; loss, duplication and reordering | 3.4 s | 3.0 s |
| Slow disk on the leader, then a partition and power loss of that minority | 3.4 s | 2.9 s |
| Pause, 40 s after that power loss | 2.7 s | 6.0 s |
| Clock step; leader killed | 0.9 s; 1.4 s | 0.4 s; 1.2 s |
| Full disk on a minority; on all for 8 s | 2.2 s; 17 s | 4.0 s; 16 s |
| Empty disk; old disk (each with 20 s without a quorum) | 86 s; 57 s | 68 s; 51 s |
| Destroyed machines and the change of nodes | 97 s (45 s without a quorum) | 12 s |
| Power loss of all | 81 s | 62 s |

The goal of 1.5 s was missed for most faults on these VMs. With a quorum, the worst wait was 35 s, while the grown cluster copied and rebalanced; its clients knew only the first
three gateways. Of its syncs 46% were refused at least once. A sampled row stayed `pendingRecompute` for up to 448 s, which the promise allows.

| Found on | Finding | State when this check ended |
|---|---|---|
| c194b51 | `cluster nodes remove` printed `removed` and exited with 0, 14 s after a power loss. 47 s later the node was still a voter with 18 replicas. A starting node's status lists no nodes, which the command takes for success. By reading, `drain` has the same defect. | Fixed in 179f15d; not repeated on separate machines |
| c194b51 | `cluster nodes add`, issued while a voter was down, returned early: 111 s later the new nodes served 14 and 16 of about 38 replicas. According to the system's author, the planner pauses while a replica is down. | The command says so since 179f15d |
| 98ec228 | A node with an empty `log/identity` exits, and after a power loss of all the cluster waits for it. The test had copied an old disk back without `sync`, so the power loss emptied the copied files. Restoring that file ended the waits of 167 and 172 s, and the nodes replaced the stores with empty files by themselves. The next run synced the copy. | Documented in a2ce909 |
| c8db0fd | A node that was started on a full disk exited. | Fixed in 92aa123; it waited in both later rounds |
| c8db0fd | By reading: A2 omitted that one replica of each partition must keep its disk until it is copied. | Added to the guarantees |
| c8db0fd | `operations.md` said that answers from three of the other four voters suffice. Restarted voters' answers rightly do not. | Corrected |

## Open after 0.1.0

- **Five voters on separate machines have no checked history of their own on c194b51.** That run is void. Five voters were checked on 98ec228, and on
  c194b51 on one machine and in the cluster that grew to five.
- The runs did not find the consensus defects that reading did, so they do not exclude others that need a narrow interleaving.
- Overload during a partition was checked only on starved CPUs and with up to 3,000 devices. Its recovery took 43 to 117 s, and it is not known
  how much of that is the proxy and the load generator.
- With the 50 s pause in its scenario, `planted-bugs/run` caught all five bugs on a quiet machine. `no-vote-gate` can still end without a report if the damaged cluster halts a node.
- The fault workloads ran only on one machine, so without power loss, full disks, clock steps or changes of nodes, and on c194b51 only with three nodes.
  Their short test does not cause status 504.
- Not tested under faults on the release: the standard population, the default `flushIntervalMiB`, a backup that is itself interrupted, and what the guarantees
  [list](../docs/guarantees.md#not-checked-under-node-faults).
- The scenarios cannot inject a full disk or power loss, and the scripts that did are not in the repository.

## Release check of 0.2.0

The changes to apply, the heads, the read sets, the catalog's caches, chart compaction, the sync path, restore and the log were read first.
All runs are of f295ba0, and each ran once. The one product fix, 8e027fc, came after them and has only its unit test.

### Failures

| Found by | Failure | Cause | Result |
|---|---|---|---|
| Reading | A committed sync could get 503, which promises that nothing was applied | The asynchronous handler commits outside any `CommitScope`, and then reads a catalog whose store may have failed | Now 504. `HttpsServerTest` failed before the fix |
| `SimulationTest`, 9 of 600 seeds, such as 70055 | `pendingRecompute` was false | The model compared the facts with its own last evaluation, which the ledger may skip since it has read sets | The model uses the stored evaluation's time. The same seeds pass, and reads that ignore new facts fail 2 of 10 seeds |
| `SimulationTest`, seed 70631 of 70000 to 70699 | An action applied where the model expects `superseded` | See below | [Fixed](unknown-records.md#evidence-while-a-rule-is-unknown) in 3fc1e57 |
| `WorkloadsUnderFaultsTest` on ee59c73 | 19 rounds of `ReissueWorkload` | The workload predated the decision to quarantine a report that repeats a retracted one | Workload changed in f075ec4; 75 rounds pass |

In seed 70631 a recommendation's fill had run out, and it stood only because its rule was indeterminate. A contradicting result arrived, and
the evaluation kept the version. Then the pharmacy fell behind, which makes the fill count again. The model evaluated at the next opportunity and issued a version
with that result. The ledger did not, because `Triggers` assumes that a source falling behind changes no conclusion. The action cited the ledger's current
version, whose severity and supporting evidence were right. A fix changes what entries write.

### Separate machines

Three voters with 4 cores each held 120,000 members, beside 20,000 rows/s. Probes of 6 s served 900 compact syncs/s (p99 448 ms) and fell behind at 1,200.

| Client | Offered | Faults | Syncs | Worst wait |
|---|---|---|---|---|
| Compact | 600/s for 170 s | 4 partitions (one one-way, one partial), a pause, a disk at 40 IOPS, power loss on one node and then on all | 73,152 | 50 s |
| Plain JSON | 400/s for 100 s | Power loss on one node, a slow and lossy link, a partition, power loss on all with every disk at 100 IOPS | 25,263 | 66 s |

One check of both and of the probes found **no violation** in 489,507 attempts (9,543 with an unknown outcome), 25.1 million verdicts, 6.8 million rows and 176,820
verified packages. No replica diverged. Both worst waits followed the power loss on all nodes. These runs had no identity change.

### One machine

These shared 12 CPUs with each other, at a load average of 60 to 130. Recovery was therefore slow, and few faults fitted in each run.

| Run | Faults | Checked | Violations |
|---|---|---|---|
| `chaos`, compact, seed 1 | 3 | 6.6 million verdicts, 724,222 packages | 0 |
| `chaos`, plain JSON, seed 2 | 4 | 7.1 million verdicts, 780,523 packages | 0 |
| `LongFaultTest`, seed 11, 100 s | 4 | 2,196 rounds | 0 |
| Its restore | 7 | 4,801 resent actions | 0 |
| `RandomNodeChangesTest`, seed 11 | 6 rounds | | 0 |
| `LopsidedInputTest`, seed 11 | | 9 cases | 0 |
| `planted-bugs/run` | | 8 bugs | All 8 caught |

### Changed tests

| Test | As strict as in 0.1.0? |
|---|---|
| `ReviewWorkload` | Stricter: exactly one 200, with its time and note, also after unknown outcomes |
| `ReissueWorkload`, `ReissueTest` | Yes. The effective facts are the same, and a quarantine item is also required |
| `OperationsTest` | Yes, with `HistoryIdentityTest` and `RestoreTest`, except that the first node of a grown cluster returns with an old disk instead of an empty one |
| The history checker | Yes, by its planted bugs and the changes to its package and version checks |
| Scenario `failover` | A higher rate and a longer fault, but no backfill |
| Scenario `overload` | **No**: 60 s instead of 120, and 20,000 live rows/s instead of 1,000 and a backfill |
| `AdmissionTest` | Its new limit on refusals per sync **rose** from 3 to 7.25 at 100 syncs/s, as the 4 s limit on `Retry-After` requires |

Not run: five voters under load, `overload`, and an upgrade after a crash under load.

## Final check of 0.2.0

Flat sync events, rounds, preloaded heads, the merge policy, key filters, streamed charts and the Netty client came after the check above. A model that had written
none of them read them, and then ran 236c5d3 and 8d4a94e, which adds only smaller version caches for small heaps. **No history of either had a violation, in 396 million verdicts.** Each run ran once.

### Failures

| Found by | Failure | Result |
|---|---|---|
| 0.1.0 killed under load and restarted as 0.2.0 | 151 `AS_OF_CHANGED`. A field-by-field comparison of all 9,360 repeated reads showed one difference: actions had gained `clinicianId`. | b6c7568 omits it as of times before the upgrade. `CompatibilityTest` had ignored added fields, and now compares facts, actions and traces exactly. |
| Listing what that test ignores | Such answers also gain a `title` in `cannotAssess`, a package's signature, and five fields of a review. | Kept. The checker would report the title; this workload did not produce it. |
| `git apply --check` | Three planted bugs no longer applied. No test notices that. | 4995c0e |
| `FixtureGenerator` | It demanded fields that only 0.1.0 writes, and did not look inside packed actions. | 0eb21e0 |

Reading found no defect. These suspicions were wrong:

| Suspicion | Why not |
|---|---|
| A round blocks on a full queue whose import waits for that round's position | The queue spans 64 MiB of log, far more than a round |
| `CompactFiles` reorders appends, or puts a newer event below an older one | By RocksDB's source it takes a contiguous range of level 0, and every older file there if the output is deeper |
| A binding that one rule cached hides its reads from the next | Bindings belong to one clause |
| The scan for undermined actions skips those of replaced versions | Both engine versions carry the previous decision forward |
| A resumed import skips messages that were queued for translation | Its checkpoint counts saved records |

Of the libraries, only RocksDB's source was read again. Every changed test is at least as strict as before, with one reservation: the reference model now calls
the product's `evaluateStanding`, so only the history checker and the rule cases test that function independently.

### Separate machines

Each cluster had 4-core VMs, an 8-core load VM, the population and client faults of `chaos`, 10,000 rows/s, a merge and split each second, and splits timed for the faults.
In 6 s probes, compact clusters served 1,200 syncs/s with a p99 of 57 to 94 ms; no higher rate was probed. Plain JSON had 75 ms at 600/s and 152 ms at 900/s.

On 236c5d3, for 440 s with 6 GiB heaps: power loss of all; two full partitions, a one-way and a partial one; the leader paused, then killed; 40 IOPS, then power loss of that minority;
a lossy link; a clock step of an hour; a full disk; an old disk while another voter was paused; an empty disk, and power loss of all 25 s later.
On 8d4a94e, for 260 s with heaps of 1 GiB (2 GiB for five voters): a pause, two partitions, a slow disk, power loss of a minority, an old and an empty disk, and power loss of all.

| Commit | Cluster | Syncs/s offered, served | Verdicts | Unknown outcomes | Worst wait |
|---|---|---|---|---|---|
| 236c5d3 | Three voters | 900, 527 | 53.1M | 13,703 | 44 s |
| | Five voters; most faults hit two | 900, 599 | 59.2M | 27,153 | 41 s |
| | Plain JSON | 500, 419 | 43.1M | 6,066 | 40 s |
| | Three, five, then three nodes; a removal spans the empty disk and the power loss | 900, 593 | 60.0M | 13,392 | 58 s |
| | Overload for the first 210 s; the backlog drained in 2 s | 6,000, 654 | 40.4M | 6,854 | 33 s |
| | 0.1.0 until the first power loss; JSON | 450, 373 | 38.0M | 7,055 | 45 s |
| 8d4a94e | Three voters | 750, 514 | 27.0M | 7,393 | 47 s |
| | Five voters | 750, 654 | 34.1M | 7,423 | 37 s |
| | Plain JSON | 500, 433 | 22.8M | 3,061 | 46 s |

No node exited, and no log reported a diverged or edited store. The waits are no measurement: the runs had periods without a quorum, and on 236c5d3 the compact generators were up to 4 s late.
The overload had only 2,000 devices, which bounds its backlog.

### One machine

| Commit | Run | Faults | Checked | Failures |
|---|---|---|---|---|
| 8d4a94e | `chaos` at half scale and 150 syncs/s, C1 only; compact with seed 214, plain with 215 | 17 and 18, of all eight kinds | 16.3M verdicts | 0 |
| 236c5d3 | `chaos`, seed 201 | 1 | 1.8M verdicts | 0 |
| | `LongFaultTest`, seed 212; its restore | 3; 5 | 2,093 rounds; 5,593 resent actions | 0 |
| | `RandomNodeChangesTest`, `LopsidedInputTest`, seed 212 | 5 changes | 10 cases | 0 |
| | `SimulationTest`, seeds 820000 to 820399; 1,200 others on b6c7568 | | | 0 |
| | `planted-bugs/run` | | 8 bugs | All 8 caught |

The runs of 236c5d3 shared a machine that ran out of memory, at a load average of up to 300, so few faults fitted. `LongFaultTest` is therefore weak evidence.

Not run: a destroyed machine, more than five nodes, the standard population, `ReleasedChartTest`, and `rules upgrade` under faults.

## Recorded histories for 0.4.0

`verifier-0.4.0.patch` adapts the 0.3.0 verifier to four documented changes, and to a dispute's new message: a survivor's lists include its merged members' items,
`noticesAfter` confirms a recall, a retraction closes a dispute, and a disputed record lowers no severity.

| Commit | Run | Faults | Answered syncs | Violations |
|---|---|---|---|---|
| 33844bfb | Three nodes without faults | 0 | 1,147 | 0 |
| 33844bfb | Three nodes: crashes, an old log and an empty disk | 5 | 4,240 | 0 |
| d5b51054 | Five nodes in three zones, with a dead node timeout of 5 s | 8 | 5,409 | 0 |
| 84e8b68a | Three nodes: short faults, and frequent merges and splits | 14 | 2,347 | See below |
| 3f094f5d | Three nodes: all 20 kinds of fault without disk images | 27 | 7,068 | See below |

The run of 3f094f5d had 38 reports of a missing quarantine item, all for one claim. The checker expects a second item when two patients share a second content,
but 0.4.0 keeps the first, which stayed open. The checker was not adapted to that.

In the run of 84e8b68a, the checker put one death on the other side of a split, after 15 merges and splits of one family and a steward's reversal of that death on a merged member.
That caused 1,588 reports, all about that family. Replayed on 0.3.0, the sequence gives the same result as on 0.4.0, and the death
leaves with the member that brought it, as the manual says. The checker's model of inherited deaths is wrong there, and was not changed.

The first adaptation reported a missing review: it assumed that a review is listed under the member that it names, but one raised after a merge is listed only under the survivor.
All nodes shared four CPUs and a restart took up to 70 s, so few faults fitted. Power losses and full disks were not run.
