# Two rolled-back disks

## Problem

A model, checking a Rust model of the recovery rule, found two schedules that lose a committed entry within assumption A2.
Both reproduced on real voters at the first attempt (`TwoRolledBackDisksTest`): the remaining voters committed without the only copy.

- **NEW41.** C misses D's addition. A, B and D commit. A and B roll back, D is down, and "every voter" of {A,B,C} has replied.
- **NEW42.** Of five voters, B acknowledges an entry and rolls back. It polls C, which lacks the entry. The leader sends it to C, commits with
  B's old acknowledgement, rolls back and then answers B. No reply shows the entry. The code resets a match index when the connection
  closes, so the test pauses the leader's appender thread.

## NEW42: two rounds of replies

Replies count only if all were requested after each replier's current process and session were first seen. There is then an instant at which all of them ran.
A leader that still held the lost acknowledgement at that instant replies with the entry. One that had ended had committed before it.
The cost is one more poll, 20 to 40 ms. A shorter report lifetime was rejected: it only narrows the window.

## NEW41

| Option | Result |
|---|---|
| A cold start waits for every node that could be a voter | Passes the Rust model. Rejected: one dead gateway makes every full restart need an operator, and an old disk does not know later nodes |
| Ignore an added voter's acknowledgements until its addition commits | Not built. A dead voter of three could never be replaced |
| Check that all voters run before an addition | Not built. C can fail during D's catch-up, which is what the test does |
| Add D as a Ratis listener first | Not built. It depends on a promotion path that this log does not use |
| Announce the addition | Chosen |

The announcement travels with the known voters in the polls. The leader waits until a majority of the *resulting* voters, not counting D, has saved it, and
has then applied one further entry. For a growth from three that is all three. For the replacement of a dead C it is A and B, which are a majority before and after.

**What no rule can cover.** Replace a dead C, grow to five, roll A and B back to before all that, start C's old disk, and stop every added node.
A, B and C then see exactly a power cut of a cluster that never changed, which must start by itself. A2 excludes this as it is worded, since the quorum {A,B} stored entries
and neither kept its disk. The Rust model read A2 as covering only the current voters. The Java model has both readings, and checks the weaker one on four nodes,
without the replacement of a dead voter.

A second model disagreed that A2 excludes it. The lost entries were stored by the five later voters, of which three keep their disks, and A and B had kept theirs until
every current voter had caught up. Only a reading in which a removed voter must still catch up excludes it. That became TL3, below.

**Cost (TL4).** After a power cut during D's catch-up, the voters wait for D or for a vouch. 0.3.0 waited for D only once the catch-up had ended.

## TL3: the configuration is not on the rolled-back disk

"No rule can cover it" considered only the three disks. `nodes add` also rewrites each `node.json`, which lies outside `dataDir`.

| Option | Result |
|---|---|
| No growth until the replaced voter has confirmed its removal | Rejected. A destroyed node never confirms, and one that has confirmed can roll back too |
| Detect a copied directory by its inode or birth time | Rejected. A block snapshot keeps both |
| Wait for all configured nodes but one | Rejected. A power cut during a zone's outage would need an operator on nine nodes |
| Wait while the silent configured nodes are as many as a majority of the voters, in more than one zone | Built in 3db125ff, and replaced. With voters {A,B,D}, D alone satisfies A2, and was not awaited |
| Wait for every node only if there are three voters | Rejected. Five voters have the same loss with three rolled-back disks |
| Proceed after a timeout | Rejected. D can be down for longer |
| Wait for every configured node | Built in 46f7b74e, and replaced. Any dead node made a full restart need an operator, which 0.3.0 did not |
| Wait only if the logs' ends show a rollback | Rejected. They can show one rollback, which is harmless and needed no operator, but never two |
| Trust a restart that is shorter than `deadNodeTimeoutSeconds` | Rejected. It makes safety depend on wall clocks, and a longer power cut would still wait |
| Load a second copy of the known voters from outside `dataDir` | Rejected. After a deliberate restore of all disks, its position would outrank every later change |
| Wait for the nodes that such a copy names, and 10 s for any other | Built in f0bc4b85. It needs no more operators than 0.3.0, but a model reviewer showed that it reopens the loss for any snapshot of a volume, since the copy is on the same one by default |
| Promote a node that was dead only once every voter has stored its return | Rejected. A repaired spare could not replace a dead voter, and a second failure would then stop the cluster for good |
| That copy, and a wait for every configured node that was not already dead or removed | Chosen |

### Why a rule needs something that does not roll back

Take nodes A, B, C and D, with voters {A,B,C}.

1. D is dead, and the power fails. 0.3.0 serves once A, B and C run.
2. C dies and D replaces it. 0.3.0 does that by itself, and must, or a power cut during C's outage would need an operator. {A,B,D} commit. A and B return to the moment of C's death, C starts, and D is down.

If the rollback covers all of A's and B's storage, the three read the same bytes and get the same replies in both cases, for as long as D is down.
A rule that serves in the first loses entries in the second. So no rule both closes every such rollback and needs no more operators than 0.3.0.
The same argument keeps the wait for a dead *voter*, which 0.3.0 has too: it may have committed entries with one voter whose disk is now older.

### The rule

Each node copies its known voters to `voterRecordFile`, after writing the original. Without a rollback the copy is never the newer one, so it never causes a wait.
A newer copy proves a rollback, and its voters are awaited without a timeout. One voter's copy suffices, because its reply carries the nodes that it awaits.

Each node also stores which configured nodes were removed, or silent for `deadNodeTimeoutSeconds`, while it followed the log. One reply clears the mark. Restarted voters wait for
any node that one of them has not marked, and 10 s for the others. The marks need no agreement, because the loss depends only on what the old disks held.
A disk of an earlier release counts as having marked all, so the upgrade needs no new step.

| Sequence, ending in a restart of all running nodes | 0.3.0 | 46f7b74e | Now |
|---|---|---|---|
| A non-voter has been dead for 5 minutes, or was removed and is still in `node.json` | serves | vouch | serves after 10 s |
| A node or zone is dead, and its votes have moved | serves | vouch | serves after 10 s |
| A non-voter dies in the power cut, or in the 5 minutes before it | serves | vouch | **vouch** |
| A current voter is dead | vouch | vouch | vouch |
| Case 2; only `dataDir` is rolled back | loss | waits for D; loss if no `node.json` lists it | waits for D |
| Case 2; whole volumes are rolled back to a time when D ran | loss | waits for D | waits for D |
| The same, to a time when D was dead | loss | waits for D | **loss** (K2), unless an informed node replies within 10 s |
| The same, to a time before D was configured | loss | loss | loss (K2), with the same exception |

The third row is case 1, and the sixth is case 2: one of them had to give, and safety comes first. The first and the seventh row are the same pair while D is dead.
There the wait would be the rule, since a long outage of one node or zone would make every power cut need an operator, and the loss needs a node that was dead to return and replace another.

### An unwritable record

The first version only logged a failed write, so a wrong path removed this defence without a sign.

| Option | Result |
|---|---|
| Refuse to start | Chosen for a file that is unreadable or cannot be replaced. An intact file is not rewritten, so a full disk does not prevent a start |
| Stop the voter after a failed write | Rejected. The record matters only when the voters change, and a fault of a second volume would cost a vote |
| Report no stored announcement until the write succeeds | Chosen. Every addition is then in the records of a majority of the resulting voters, as the model assumes. With one of three voters dead and another's record failing, the replacement waits, so the alert is critical |

### The model

The model now has the record, and a third assumption: any disks may roll back while one current voter keeps every committed entry. Its new schedules alternate changes of voters
with power cuts, at which most nodes return to one earlier moment. On six layouts of four to seven nodes, 30,000 such schedules and 30,000 of single random actions lost nothing.
Without the record, 48 to 96 of each layout's first 1,000 power-cut schedules lost an entry, with no script. Without rollbacks the record never named a node.
With the record lost too, and random marks, 12,000 power-cut schedules lost nothing, given that no disk returns to a time when it had marked a later voter.
Without the wait for unmarked nodes, 34 to 106 of each layout's first 1,000 did.
The 10 s wait is not modelled; `TwoRolledBackDisksTest` has it.

The first schedules diverged once in 2,000, for another reason. A whole election quorum was rolled back and its terms were used again; a later restore then moved one disk *forward*, to an abandoned copy
whose uncommitted entry had a higher term than the committed ones. A2 excludes that, since a whole quorum lost its disks. The schedules now restore only a disk's own past.

## What failed

- With the announcement, the real test was safe but never elected a leader. D had the only complete log, and Ratis refuses to vote for a node that its own
  log does not list. The model checks only safety and could not show it. `RaftInbox.decideVote` now lets such a vote through.
- That method first held the division's lock. Ratis waits there for its former role's thread, which takes the same lock. In `RandomNodeChangesTest` one node then stopped
  polling after a power cut. The cause is inferred from the bytecode; there was no thread dump.
- `MembershipTest.snapshotThatPrecedesAChangeOfVotersRevivesNoEarlierVoters` grew three voters with one down, which is now refused. It starts from four, with the same assertions.
- The model's first schedules rarely changed the voters, because a random node was asked to. It now asserts its own counts of commits and changes.

## Evidence

`ProtocolModelTest` with 12,000 seeds took 433 s and found no divergence: 72,000 random schedules of 5,000 actions on three to six nodes, and 60,000 continuations of the
counterexamples' prefixes. CI runs 200 seeds in 9 s. Each of five mutants diverges in its script and in a random continuation.
The Rust model needed 80,000 unguided schedules to find NEW42, so the unguided runs are weak evidence for five voters. Its exhaustive search was not ported or repeated.
