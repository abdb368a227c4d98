# One member must not halt a partition

## Problem

An exception in apply stopped every replica of its partition, each of which then replayed the entry forever. A third of all syncs touch any given partition, and each
held an admission slot for the 4 s read timeout.

## Options

| Option | Result |
|---|---|
| Catch the exception and skip the member | Rejected. A failure on one replica would make it diverge |
| Suspend all of a member's entries, and quarantine its facts | Not built. It needs a second path for facts, actions and identity changes, and their replay |
| Suspend only the member's evaluation | Chosen. Facts are appended without being read, and actions are decided from stored state, so both continue |

The first version caught only evaluations. A finding for a suspended member evaluated it again, outside that guard, and would have halted the partition.
Now each member's append, sync and recomputation names its member when it throws.

| Step | Under a suspension | Rejected |
|---|---|---|
| Append | If it was the step that failed: the bytes are appended unread | Quarantine: a steward would have to release every row, and an append needs no repair |
| Decision | The usual checks of the citation, then `withdrawn` | A conflict without those checks: a device would learn of members that it never had |
| Finding | `memberSuspended`, with a review | Storing it: a retraction must read the chart |
| Fast path | Leaves any failure to the ordered path | Reporting it: replicas could stop at different entries and never agree |

- **Standing recommendations are withdrawn.** Keeping them would let an action win against a correction that nobody evaluated.
- **The evaluation keeps its old time**, so the repair raises the reviews for corrections during the suspension.
- **Suspensions are part of the topology.** That is already a conditional, logged record that only the controller and operators change.
- **A replica does not report a failure at an entry that it has served**, or at one of an earlier engine version. A defective build must not change past answers.
- **No command ends a suspension.** Only new code or new rules can repair it, so a restart of all replicas or an activation ends it. If the defect remains, the member is suspended again.

## Evidence

Three processes with 15 to 70 ms between them, and an exception planted in one member's evaluation: the worst wait of any sync was 1.05 s, in one run.
After a restart without the defect, the member had its recommendation again. `SuspensionTest` does the same on one node.

`SuspensionTest` also commits a block that no chart can parse, and a finding on which the rules throw. The partition's other member syncs after each.

## Syncs beside a halted partition

With 25 members per tablet, one halted partition of 64 touches a third of all syncs.

| Option | Result |
|---|---|
| Status 200 without those members | Rejected. A 0.3.0 tablet would delete their packages, and the visit would vanish |
| Verdicts for the other members | Rejected. Both tablets retire actions in order, so they would resend them anyway |
| Status 202 with the other packages and `unavailableCount` | Chosen. Earlier tablets ignore the packages, and ours treat it as an interrupted download |

The first version omitted the recalls of the halted members, because a recall is authorized by the package's event in that partition. A tablet therefore kept showing
a package from before a split or merge, flagged only as out of date, and a failed split or merge is one of the causes of a halt. The catalog knows both the identity version and the
clinician's caseload at the package's time, so those now authorize the recall. Recalling without that check would tell any device whose identity had changed.

A resend cannot be compared with actions in the halted partition. It is answered as a download, and later actions in it are not saved: after a reused number they would be saved twice.
That reply first had the device's cursor, which acknowledged a reused number with other content (HP1). Now it acknowledges nothing of the request.
A digest of each action in the device's record would allow the comparison, at a cost in every sync; it was not built.
The checker accepts a 202 below the first sequence only for a resend, and compares every action that a 202 acknowledges with the saved one.

`HaltedReplicasTest` gets these replies from each of four nodes, one of which has no replica of the halted partition, and runs the tablet app in Chromium against one halted node.
Both passed without a change to the product. The second also showed that a feed batch for a served member gets 503 if it needs the halted partition, as its record directory does.

## Saving actions first

After a full outage a gateway accepts syncs with actions as soon as its catalog serves, if no node is ready. On five nodes sharing 4 CPUs with a build, an action was acknowledged with 202
after 18.8 s and had its verdict after 22.7 s. That cluster had almost nothing to replay; the gain under load is not measured.
The entry still records its packages. Omitting them would save little, since the actions load mostly the same members.

## Planted exceptions on three processes

Zones 15, 55 and 70 ms apart, four partitions, and three tablets of 20 members that synced in a loop; one run on shared CPUs. The worst wait was 0.7 s without a fault,
1.0 s with an exception in one member's sync, and 0.9 s with one in another's append. Every sync got status 200. After a restart without the defects, both members had their advice again.

## News

The independent check stopped all replicas of half the partitions. For 40 s every long poll answered `false`, also after critical alerts of the other members:
the detector read all partitions in one batch, which failed. It now keeps a position per partition, skips the halted ones, and reads them when they return.

## A halt that spreads

With that fixed, the same check still saw no news for 38 s, and 504s for syncs whose members' partitions all had replicas. A merge reads no partition before it commits, so one from a halted
partition committed, and the receiving partition then waited for the chart. Every such merge would have stopped another partition for the rest of the halt, with full timeouts instead of partial replies.
Planning now refuses an import from a halted partition. One that commits before the halt is known still stalls its target, so a partition whose replicas all wait for an import counts as halted
while any partition has no server. A large import that is merely slow during a halt is counted too, until it ends.
