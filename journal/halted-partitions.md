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

Exceptions outside evaluation, such as in sealing a chart, still halt the partition. Reads of it then fail at once, after its first 3 s without a serving replica.
A sync with one member there gets 202 or 504 and no packages; returning the other members' packages was not built.

- **Standing recommendations are withdrawn.** Keeping them would let an action win against a correction that nobody evaluated.
- **The evaluation keeps its old time**, so the repair raises the reviews for corrections during the suspension.
- **Suspensions are part of the topology.** That is already a conditional, logged record that only the controller and operators change.
- **A replica does not report a failure at an entry that it has served**, or at one of an earlier engine version. A defective build must not change past answers.
- **No command ends a suspension.** Only new code or new rules can repair it, so a restart of all replicas or an activation ends it. If the defect remains, the member is suspended again.

## Evidence

Three processes with 15 to 70 ms between them, and an exception planted in one member's evaluation: the worst wait of any sync was 1.05 s, in one run.
After a restart without the defect, the member had its recommendation again. `SuspensionTest` does the same on one node.

## Saving actions first

After a full outage a gateway accepts syncs with actions as soon as its catalog serves, if no node is ready. On five nodes sharing 4 CPUs with a build, an action was acknowledged with 202
after 18.8 s and had its verdict after 22.7 s. That cluster had almost nothing to replay; the gain under load is not measured.
The entry still records its packages. Omitting them would save little, since the actions load mostly the same members.
