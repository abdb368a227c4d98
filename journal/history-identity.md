# The identity of a history, and changes of voters

## Problem

Three reproduced faults had one cause: a sole voter gained other voters in place.

- Ratis elects a sole voter without a request, so a disk from before the growth led a second log and acknowledged an action that was then on no node.
- If that disk's term overtook the real one, the other voters believed its voter set and deleted their logs.
- A growth that lost a node went from two voters back to one, and could end without a leader.

Nothing tied stores to a log either. They compared indexes only, so a halted node served again once ticks had passed its stores.
Two clusters had the same `clusterId` by default, and accepted each other's disks.

## Options for growth

| Option | Result |
|---|---|
| Refuse self-election when `initialVoters` names three | Kept, for logs that 0.1.0 grew. Alone, it leaves the steps through two voters, and an old `node.json` still mixes two logs. |
| Append a three-voter configuration to the stopped log | Rejected by reading Ratis. The new voters copy the old one-voter entries first, and one that restarts then stays `STARTING` and refuses votes. |
| Backup and restore | Needs the whole data on the operator's machine, and a new certificate authority. |
| A successor history | Chosen. The old voter runs its log once more on an unadvertised port, brings every store to one last entry and keeps that state. The three voters create a log from it, exactly as after a restore. |

An old disk then needs no special case. It repeats the procedure, finds that the others already have a log, and is an empty voter whose
stores fail the check below. The cost is a restart. A machine whose disk *and* configuration are old cannot know it; it stops when a node of the successor calls.

That first left a second or so of service at every start, and the stop lasted only until the next one. Now a sole voter listens for 1.5 s
before it elects itself, records a call on disk, and `cireda node` compares its configuration with a `definition.json` beside it. What remains is a machine that was
rolled back whole and that no other node reaches. Two more sources of evidence were not built: a new certificate authority protects only
clients that get it, and a history header only clients that have met the successor.

## Options for the identity

| Option | Result |
|---|---|
| A random `clusterId` | The 0.1.0 fixture and any regenerated configuration would no longer match their logs. |
| An id that the first leader logs | A node with a foreign disk would have to ask a majority, and configurations would not carry it. |
| Always derived from the cluster secret | Replacing a leaked secret would orphan the data. Used only where `historyId` is absent, so that all nodes of a 0.1.0 cluster agree without new files. |
| A hash chain in every store | Needs a new store format, and proves nothing about released stores. |
| A configured id, and each store's last (index, system time) compared with the log | Chosen. Forks differ in their clock readings. They would not if the clock were behind system time in both, which takes a second fault. |

## Windows in Ratis

| Defect | Fix | Evidence |
|---|---|---|
| An append drops the configurations after its first entry, even if it changes nothing | It is passed on without entries. Refusing superseded connections would have missed a resend after a probe. | `RaftInboxTest` |
| A snapshot request sets the configuration even if it is stale | Checking the term, as first proposed, misses a stale request of the same term. The configuration is kept only when the log is replaced. | `RaftInboxTest` |
| That configuration can have an index after the snapshot, so the next append removes it and revives an older one | The leader backdates it | By reading only |
| Closing joins the eviction thread under the lock that it wants | That thread is stopped first, by reflection. A timeout would have turned each occurrence into a process exit. Not reported upstream yet. | `RaftInboxTest` |
| Closing frees the write buffer under a stalled worker | It frees a substitute | By reading only |
| An overlong length or a zeroed header reads as the end of the log | Any non-zero byte after the last entry is damage. That misses a zeroed or shortened end, so a sole voter also keeps its committed index in an unsynced file, which a power loss can leave some seconds behind. | `ReturningVoterTest` |
| Two cached segments | Tails decode old segments themselves. The gain was not measured. | `ReplicatedLogTest`, results only |

`DirectorySync` no longer relies on timestamps: it holds the open segment and compares its inode. The stores still use RocksDB's
`stringappendtest` operator; a RocksDB without it would fail to open any store in the tests.

## A graceful restart beside a dead voter

A marker on the disk proves nothing, because a copy has it too. The proof must be in another voter's memory: it reports which process of the
node polled it before the current one. The first design let either peer confirm. That is unsafe: the node can run once through peer C while cut
off from B, be rolled back, and then be confirmed by B. So the stop names one witness. A run that was vouched for while cut off from the witness remains unseen.

The witness was first chosen among the current reports, but closing the transport fails the polls in flight. So 8 of 132 graceful stops of a leader went
unrecorded, and beside a dead voter such a node waited for an operator. With the sender of the latest report as the witness, 0 of 137 did.

## Random changes

`RandomNodeChangesTest` grows real processes from one node, then changes among three to seven. A kill of one or all, a pause, an old disk or an empty
disk interrupts each change under writes.

| Seed | Changes | Build | Result |
|---|---|---|---|
| 1 | 12 | 78080cb | Every fact on every node, and a leader, after each |
| 2, 3, 4 | 15 each | 3050ac7, 00a8b82, 56c9921 | The same |
| 5 | 15 | 3fb129e | The same |

The new cases of `ReturningVoterTest` (former sole voter, four kinds of damage) and `RaftInboxTest` (stale requests, closing) were also run on 0.1.0, where all seven fail.
