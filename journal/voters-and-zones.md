# No zone commits alone

## Problem

`VoterPlanner` preferred new zones but always chose five voters. With 3+1+1 nodes, or after a zone's loss, one zone got three, and its loss lost acknowledged writes (NEW10, found by a model).

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How to need two zones | A commit rule by zone, which means changing Ratis | Plain majorities, and at most half of the voters per zone |
| 3+1+1 nodes | 2+1+1, which stops when the large zone is lost | 1+1+1 |
| Two surviving zones | 2+2 and a dead fifth, for which every cold start would wait | 2+2 |
| Replacing a voter of 2+2 | Adding or removing first: 3+2 and 1+2 both give a zone a majority | One step. Majorities of two even sets that differ in one voter intersect; the protocol model includes it |
| Ordering the steps | All additions first | A search for single changes that keep the spread and a reachable majority. The controller makes one and plans again |

Two more places had the same fault. `cluster configure` chose 3+1+1 at creation. After a zone's loss a partition's replicas are 2+1, and the log was
truncated once the two in one zone had flushed.

## Availability that the first version lost

A second model compared it with 0.3.0 on five nodes in 2+2+1 zones.

- **TL1.** The single node is paused beyond `deadNodeTimeoutSeconds`, a two-node zone is lost, and the paused node resumes. 0.3.0 served again.
  The first version had shrunk to 2+2 and had no quorum, which no vouch ends. Four live nodes now keep the dead fifth voter, so a cold start waits for it, as in 0.3.0.
  With five or more live nodes, 0.3.0 replaced the dead voter and started cold without it, so those still become 2+2.
- **TL2.** A zone that returned got its voter only after all of its replicas had been copied back. Until then, the loss of either other zone left no quorum.
  Voters that would not survive a zone's loss no longer wait for moves.

## Costs and limits

- Where 0.3.0 had 3+1+1 or 3+2 voters, it survived two simultaneous node failures. 1+1+1 and 2+2 survive one.
- With 3+1+1 nodes and one single node dead, the voters stay 1+1+1, so a further crash needs a vouch.
- If 0.3.0 has already replaced a dead zone's only voter and the second zone has one node, no safe set is reachable until the third returns. The status warns, and writes continue.
- Draining the whole third zone leaves a two-zone cluster. It keeps 2+2 if it can.

## Evidence

`VoterZonePropertiesTest` follows the planner and the log's steps from every state of seven layouts of three to six nodes. Its first run failed on starts that were already
unsafe and passed through a safe set to another unsafe one; the property now compares with the voters before the change.
`PlannerTest.plannedVotersHaveAReachableMajority` expected two of three voters in one of three zones. It now uses two zones, and its old layout is a case of the new test.
