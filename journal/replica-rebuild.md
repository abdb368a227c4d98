# Applying the log, and rebuilding a replica

## Problem

A replica can be empty, older than the retained log, damaged, different from its peers, or on a full
disk. It must never give a wrong answer for long, never skip an entry, and never hold up the other 63.
The alternatives below were rejected by reasoning unless a figure is given.

## Progress without per-entry work

A sync has slices for about 25 of 64 partitions, but a read needs to know that its partition has reached
an index. Sending every partition a progress marker would be 64 queue operations per entry. Instead a
replica's progress is the dispatcher's position unless its queue holds an earlier slice. A reader
registers one latch with all its partitions and is woken once. At 150 syncs/s the dispatcher used 0.38 s
of CPU in 20 s, against 7.9 s for the apply threads.

## Holding bulk credits until apply

A bulk request returns its credits at commit, so applying can fall behind until the next load report,
100 ms later. Tried: `submit` of an entry over 48 KB waits up to 250 ms for the local replicas to apply it.
200 syncs/s for 10 s beside 1.2 million backfill rows, 4 cores per node, alternating runs:

| Variant | Sync p50, p99 | Backfill rows/s | Machine's load average |
|---|---|---|---|
| No wait, 2 MiB of credits | 79, 376 ms; 112, 374 ms | 87,000; 78,000 | 67; 54 |
| Wait, 2 MiB | 64, 236 ms; 4,055, 7,364 ms | 78,000; 43,000 | 51; 88 |
| Wait, 512 KiB | 61, 215 ms; 103, 557 ms | 82,000; 63,000 | 53; 69 |

Other work on the same cores outweighed the difference, so the wait was not kept. The first round
suggests that it is worth repeating on idle machines.

## Catching up

| Option | Verdict |
|---|---|
| Rewind the dispatcher to the oldest replica | Every serving replica of the node would stall for the whole replay. |
| Queue entries for the replica while it is copied | Unbounded memory. |
| A second tail, then a hand-over | Chosen. The dispatcher pauses only while at most 256 entries are routed. |

Start-up uses the same path as a rebuild, so every test and every start exercises it.

## One recovery loop

Each failure maps to one of four remedies: reopen, copy, discard or halt. Two rules came from asking
what happens if all three replicas fail in the same way, as they would on a bug in apply. Local files are
replaced only after a peer's copy has been verified, and while no peer serves, the node keeps reopening
its own files. A fixed release then continues from where they stopped.

Exiting the process on a full disk was rejected: it would also take away the node's vote and its gateway.

## Digests

Busy replicas are never at the same index when they report. Logged digest markers would cost a write per
partition per marker. Instead each replica keeps its last digest of every interval of system time, which is
the same commit everywhere. The digest covers writes, so it finds nondeterminism and faulty memory;
RocksDB's checksums find damaged files, but only those that are read.

At first a replica answered until it was outvoted, 0.4 s after its node started in the test. Reading the
code showed that this understated it:

| Gap | Change |
|---|---|
| A reopened store answered before any comparison, also while it replayed. | It waits for one peer's agreement at or after the end of its replay. A majority is not needed: two stores with the same wrong history are a shared bug. |
| With the third replica down, two that differed both answered for ever. | Both stop. This gives up availability for that partition. |
| The interval was 1 s, so under load detection took up to 1.5 s. | 0.1 s, and the audit runs with the reports. |
| A replica that lagged by more than an interval never had the indexes that its peers reported, so it was never outvoted. | `DigestVotes` keeps their digests until it gets there. |

Two exceptions keep it live. While no replica of a partition serves, one that is replaying answers reads,
because a merge's replay in another partition needs its rows; without that, a restart of all nodes would
deadlock. And the only usable copy serves unconfirmed, since its empty peers copy only from one that serves.

Rejected: reading each sync's events from two replicas, which closes the remaining window for a round trip
and twice the reads per sync; and RocksDB's per-key memory protection, which would leave the Java caches
unprotected anyway.

### The report of 22 partitions and the catalog

After an upgrade between two unreleased commits, one node had reported that these stores differed. Commit
cd3d1c6 changed the operation tags that enter the digest, from 1, 2, 3 to 5, 6, 4, without a new engine
version. A node that replays under the new build what its peers
applied under the old one gets another digest for the same rows, in every store that had unflushed
commits. To reproduce it, we wrote to three nodes of cd3d1c6's parent, killed one, stopped the others and
started all at cd3d1c6. The killed node logged 27 stores as outvoted, the catalog among them, and the
others none. Which two commits the original report involved is not recorded.

## Truncation

The log is cut where a majority of every store's replicas has flushed, counting only reports of running
processes. Up to `logRetentionMiB` it is also kept for all other replicas. A store that is being copied
reports nothing, which counts as index 0, so no separate pin was needed for rebuilds.

## Backup

A backup needs every store and the log's registers at one index. A logged marker at which every replica
takes a checkpoint would make all 64 flush in the apply path at once. Instead the checkpoints are copied
at different indexes, and the copies are replayed to one with the code that rebuilds replicas. The price
is that the log must be kept meanwhile: the first backup under load failed after 83 s, on an overloaded
machine with the retention lowered to 256 MiB. The error now names the setting.

## What failed

- With a full disk, `GET /v1/status` failed on the affected node, because authenticating the admin token
  read the catalog, which was closed. Vouching for a disk would have failed in the same way. The admin
  token no longer needs the catalog.
- In the same run the healthy nodes reported nothing, although a peer served 0 of its 64 replicas.
- A second RPC layer was written for peer requests and deleted before its first commit: the log's
  already checked the cluster and node id of each connection.

## Measured

Three nodes, 64 partitions, 500,000 facts, 30 syncs/s of 200 actions with feeds and identity changes, on
a shared machine with a load average of 50 to 70. The checker found no violation in the run.

| Step | Result |
|---|---|
| One node's store file system full for 20 s | All its stores stopped; all served again 2.5 s after space was freed, without a restart. |
| Backup, 50 MB | 6.1 s |
| Restore of that backup into three nodes | 7.9 s. Facts, recommendations and actions of 41 members as of the backup were byte-identical. |
