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
| Wait for every configured node | Chosen |

No rule avoids the wait. {A,B,C} read the same disks and replies whether the silent D replaced C or never voted, so they must wait in both cases or lose entries in one.

One voter's newer configuration suffices, because its reply carries the nodes that it awaits. The test on real voters committed without the ten entries before the change, and now reads them back.

**Cost.** After most voters restart together, any configured node that is down delays them until it returns, or until an operator vouches for most voters. In 0.3.0 only a voter did.
That includes a power cut during a zone's outage, a dead node that was never removed, and a removed node that a `node.json` still lists, as after `nodes remove` of 0.1.0 or 0.2.0.
With three zones no zone has most voters, so the loss of one zone, with restarts one at a time, never causes this wait.
`coldStartNeedsNoReplyFromANodeWhoseAdditionFailed` failed under this rule, because its voters' configuration listed the node that never joined.
`nodes add` lists a node only after it has joined, so the test now omits it, with the same assertions. A listed node that never ran is awaited.
`ProtocolModelTest` does not model the configured nodes; the evidence is `TwoRolledBackDisksTest`.

**What remains.** If all the old voters also have their old `node.json`, nothing that they can read names a later node. That is K2, which was listed only for one voter.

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
