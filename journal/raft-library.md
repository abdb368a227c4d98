# The Raft library and its transport

## Problem

The sync waits for submit, commit and local apply on whichever node it reached. A failover may cost
1.5 s, and an old disk must not lose acknowledged entries.

## Library

Early trials, three processes and 8 KB entries, without TLS:

| | Ratis 3.3.1 | JRaft 1.4.1 |
|---|---|---|
| One in flight, p50 / p99 | 1.3 / 1.9 ms | 1.7 / 2.6 ms |
| 256 in flight | 22,800/s | 20,400/s |
| Beside four 256 KB entries, p50 / p99 | 4.5 / 19 ms | 5.7 / 63 ms |
| Old disk while the complete copy is down | 500 entries lost | the same |

Ratis was chosen for its control over purging and its shaded dependencies. MicroRaft has no transport,
and Aeron defaults to no fsync.

## Transport

The plan was Ratis's gRPC transport with interceptors. Its source changed that: `GrpcLogAppender` sends
nothing when only the commit index has moved, so a follower learns of a commit with the next entry or
heartbeat. Two known defects are in the same class. Ratis therefore keeps elections, storage and membership,
and our appender and framed TLS transport plug into its `RpcType` interface. The gRPC version was not
built, so the two were not compared under the same load.

| Ratis behaviour | Remedy | Test |
|---|---|---|
| Linearizable reads are stale on a paused, deposed leader | Barrier entries | `NetworkFaultTest` |
| A follower's match index only rises | Reset with each connection | `ReturningVoterTest` |
| An entry in flight stalls after a connection reset | Each connection probes and resends | `NetworkFaultTest` |
| A 60 s pause closes the server | Threshold raised | `RaftSettingsTest`, the setting only |
| A torn last entry stops the start | Cut before the start | `ReturningVoterTest` |
| Votes of empty logs are ignored | Left to the vote gate | `ReturningVoterTest` |
| A resent entry is acknowledged before its first copy is synced | Replies wait for earlier appends | From the source; none |
| New segment names, installed snapshots and the segment found at start are not synced | Synced here | From the source; none |
| Nothing commits before the leader's own sync | A slow leader hands over | None |

Not remedied: the apply thread can miss a wake-up, which delays it until the next commit or for 100 ms.

## Found by reading the source

No fault run had reached these. The first four were reproduced by a test before the fix.

| Defect | Rejected | Chosen |
|---|---|---|
| A deposed leader whose uncommitted entries reached past the new leader's snapshot kept them when it installed that snapshot. Leading again, it sent them to a voter that was further behind, whose tail delivered three entries that had never committed. | Never sending entries before the snapshot: a slightly slow follower would get the snapshot, and its stores would need a copy. | The follower truncates at the snapshot's index if its term there differs. Ratis then discards the whole log (`ReturningVoterTest`). |
| With one voter dead, a reset lost the reply to the new leader's first entry. The next probe matched but raised no match index, and an unready leader appends no ticks. The log had no leader for the test's 60 s. | Counting the probe: the follower answers it before the entry is synced. | An uncommitted last entry is sent again (`NetworkFaultTest`). |
| A vote that fell between an append's term check and its write was granted on the old last entry, and the append was still acknowledged. One leader could commit an entry that the next one lacked. | Checking the term again before the reply: that would take Ratis's lock on every append. | Votes take the lock that appends already hold (`RaftInboxTest`, on one voter). |
| A leader that restarted during a change from three voters to five was elected under the uncommitted joint configuration, and then committed with the two added voters alone. The other two old voters later overwrote an acknowledged entry. | Delaying the commit in the appender: an added voter that held the new configuration could still be elected by the new majority alone. | Voters change one at a time, so all majorities intersect (`InterruptedVoterChangeTest`). |
| An entry that needs over 2 s on a link timed out and was resent for ever. | Counting sent bytes as progress: heartbeats would keep a dead connection open. | A second more per MiB of the request (`RpcTimeoutTest`, on the transport only). |

## Exactly once across a failover

Fencing a submission to a term does not cover a connection reset within the term. Instead each entry has an
id, and a ready leader searches its recent entries for it, back to an index that was committed before the
first attempt. Only that search and the append are fenced to one term.

Worst wait at 300 entries/s: 632 ms with the leader killed, 534 and 741 ms with it paused. With five voters and
two non-voters at 140 entries/s, a paused leader cost 772 ms (voters only) and 1,044 ms.

## Time and admission results

They are not stored. The snapshot is taken at the truncation point and not at the applied index, so
replay recomputes them for every retained entry. The cost is a restart that reads the whole retained log;
a voter does not stand for election while it replays.

## CPU and latency

`LogBenchmark`, 3,500 entries/s of 8 KB beside 50 MB/s. The 32-core machine had a load average of 23 to 70,
and repeats of one build differed by up to ten times in p50, so only the CPU figures give direction.

| Version | Disk | Cores, leader / follower | Follower p50 |
|---|---|---|---|
| Every entry sent at once (a358830) | RAM | 1.99 / 1.35 to 1.44 | 1.6 ms |
| Held until the previous batch commits (3340a55), four runs | RAM | 1.13 to 1.69 / 0.84 to 1.21 | 3 to 20 ms |
| The same without holding, four runs | RAM | 1.52 to 2.28 / 1.02 to 1.53 | 1.4 to 8 ms |
| Held, two runs | Real | 1.25 to 1.30 / 0.90 to 1.09 | 6.8 to 9.4 ms |
| Not held, two runs | Real | 1.71 to 1.91 / 1.12 to 1.27 | 3.9 to 4.1 ms |

About half of the first version's CPU was in the kernel, much of it thread wake-ups. Holding saves about a quarter and
doubles the median, so it now starts at eight uncommitted entries. That threshold has no usable measurement
yet: its runs fell on a load average of 78 to 93, where the target load overran the log. The figures in the
docs are from the version that always held.

- The first version collapsed under overload: every refused submission was resent each 20 ms. A window of
  4 MiB per node keeps the rest at the sender.
- Wrong guess: that Ratis's zero-filling of segments, which doubles the bytes written, limits the disk.
  The smallest preallocation gave a follower p50 of 7.5 ms against 6.8 to 7.3 ms. It stays at 1 MiB.
- Young G1 collections took up to 63 ms on the busy machine. The entry cache went from four segments of 16 MiB to three of 8 MiB; that
  gain was not measured by itself.
- Ceilings, one run each: 22,000 entries/s of 8 KB on a RAM disk, and 55,000 entries/s of 200 bytes on the real one.
- What remains is flat: context switches, TLS, and Ratis's pure-Java checksum at about 6% of a core.
