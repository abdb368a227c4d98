# Fault verification

A model that had written none of the system compared the promises in `docs/guarantees.md` with the
requirements and the other pages, injected faults under load, and checked each recorded history with
the history checker. It then wrote the fixes below, which have had no second reader.

Twenty runs with faults or overload were checked, with 100 million verdicts. One had violations.
After the later speed work, another such model made a [second check](#second-check), which found none.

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
verdicts and no violation, so the product was not changed. One further run gave no result; see [Open](#open).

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

## Open

- **Overload during a partition has no checked history on this code.** At 900 syncs/s on one VM, the simulator's
  `TcpProxy` stopped accepting clients after the first partition, and the run never ended. The nodes were ready
  on their own addresses. Its accept loop ended on any `IOException`, here probably the limit of 20,000 descriptors, and now continues.
  A later `chaos` run at that rate, on 388fc80 and by an author of the system, had 61% of its syncs refused and no violation in 17M
  verdicts. Its three faults were an old disk, a pause of all nodes and a kill, so it does not confirm that fix.
  Recovery from overload is in [admission](admission.md#recovery-from-overload).
- Partitions, clock steps, and slow and full disks on separate machines were not repeated on a4de245.
- Not tested under faults: five voters on separate machines, the standard population, rule activation,
  quarantine, reissues, the review queue, and tablets that are ahead of a restored backup.
- The scenarios cannot inject a full disk or power loss, and the script of competing writers is not in the repository.
