# Placement as logged data

## Problem

With more than three nodes, every node must agree on where each partition is: for routing, for deciding
when the log can be cut, and for deciding when a replica may be deleted. Nodes join, leave and die under
load.

## Options

| Option | Verdict |
|---|---|
| Rendezvous hashing of partitions over the members | Not built. It has no state for "being copied", and with 192 replicas on 24 nodes a hash spreads them unevenly, so the fullest node sets the capacity. |
| A separate coordinator | Not built. A second consensus system for a few kilobytes. |
| The whole topology in a log entry, conditional on its version | Chosen. It is stored with the catalog, so a rebuilt node gets both. |

The planner is a pure function from a topology and the nodes' reports to the next topology. It runs on
the log's leader, which keeps no state, so a new leader simply continues. It starts at most four copies
per receiving node, and drops a replica only when its replacement serves. The first placement is the
same function run to its fixed point from nothing. `PlannerTest` shows that replica counts then differ by
at most one on 1 to 33 nodes, and that growing from 3 to 6 moves 96 of 192 replicas, the minimum.

A node that was paused or cut off has heard from nobody, and as leader would declare everybody dead. So
its dead-node timeouts restart whenever it has been silent itself.

## What failed

**A draining voter never left.** With six members, one dead and one draining, five were still active, so
the plan wanted five voters, and the only fifth candidate was the draining one. `OperationsTest` waited
for its whole timeout. The voter count now follows the active candidates, and drops to three.

## Reads

A read goes to the local replica if there is one, and otherwise to a node that the same request asks
anyway, which keeps the fan-out below one node per partition. The hedge delay began as a fixed 40 ms. When
all replicas lag by more, that sends every read to all three, so the delay now grows with the majority's
lag. This change was reasoned, not measured. It now applies only to local reads; [remote reads](scaling.md#second-round)
are hedged by their measured latency.

## Measured

The run described in `replica-rebuild.md`, all on one shared machine:

| Step | Time |
|---|---|
| 3 to 6 nodes, including the start of three processes and the change to five voters | 11.7 s |
| 6 to 3 nodes | 8.5 s |

Over all 4,500 syncs of that run, which also included a full disk and a backup, p99 was 135 ms and the
worst wait 616 ms, with no violation. Growth at the storm's 300 syncs/s was not measured.
