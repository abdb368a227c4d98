# Scrubber

## Problem

A review deleted one chart from a stopped node's store through RocksDB. The replica was confirmed and returned 0 facts against
its peers' 3. The rolling digest covers the write sets that were committed, not what the store holds, so a fault in the write
ring's drain, the merge operator or a compaction would have been equally invisible. The existing test edited the store through
`Store.commit`, which updates the digest, and so proved less than the manual claimed.

## Options

Compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Hash the rows up to a system time, by filtering on the time in each key or value | It needs every row layout, and pending marks, profiles and chart segments are overwritten in place. |
| Keep an additive hash of the content in each commit | An overwrite or append would have to read the old value, which apply avoids. |
| Hash a checkpoint of each replica, replayed to one index as a backup is | A flush, a second open database and a replay per store |
| Compare live ranges and recheck those that differ | A busy range never compares equal, so a difference there is never proved. |
| A log entry that orders each scrub | It couples the scrubber to the replica runtime and the entry format. |
| **A RocksDB snapshot, taken by the first commit after an agreed system time** | |

## Design

A node whose store is due names a time 0.5 s ahead and invites the other replicas. Each hashes its own snapshot, polls the others
and judges only itself, so the work is done once per replica, whoever began it, and no node is rebuilt on one peer's word. Hashes
are compared only at equal commit indexes, so a missed or late snapshot gives no result instead of a wrong one.

- The commit that takes the snapshot must drain the write ring first. The scrubber drains it every 0.1 s beforehand, which leaves
  that commit a tenth of a second of one partition's writes.
- Values are read into native memory, because release 0.1.0 could store a chart larger than a small heap.
- A store is scrubbed after it is opened, since an edit needs a stopped node, and then daily. Hashing takes 5 ms in every 105.
- A store without a reachable peer is not read. Finding a bad block there would only make the partition reopen for ever.
- Two differing replicas with the third away both stop answering, as they do over digests.

## Edited stores

Holding every store back until its first scrub would make a restart as long as reading them all. Instead each batch stores the sequence
number that RocksDB has after it. Another program's write raises the number but not the copy, and only such a store is held back. The mark
survives restarts until a scrub agrees. A false alarm costs one scrub, whereas discarding the store at once could discard every replica.

## What remains

A replica that miscomputes while it runs answers for up to 0.4 s. Comparing each answer with a second replica would close that, at a round
trip per sync and with no answers while only one replica is up. It was not built, and it would miss a bug that all replicas share.
