# A restart while a zone is lost

## Problem

On six nodes in three zones, losing a two-voter zone and then restarting one other voter stopped the cluster until an operator vouched, 4 times of 4, even after SIGTERM.
The restarted voter could not exclude that it had committed entries with only the lost voters and had then been rolled back. Three nodes had the same wait after a crash.

## Options

| Option | Result |
|---|---|
| Shrink to the running voters | A model lost committed entries with two voters, and found outages that no vouch ends |
| Replace a lost voter early | Needs a spare that keeps the zones safe, which three and six nodes lack |
| All nine nodes vote | Helps only nine nodes, and doubles the leader's traffic |
| Extend the graceful stop's record to crashes | The record was on the disk that is in doubt, and covered three voters only |
| Exclusion: a voter stops exchanging Raft messages with the silent voters, and the others remember that | Chosen. It needs no change of Raft's configuration, covers any number of voters, and replaces `GracefulStop` and `Incarnations` |

The disk is never trusted, so a restart with an old or empty disk recovers as well. In 0.3.0 an older graceful stop needed a vouch, which would have been false.

## The trade-off

A witness cannot tell a crashed voter from one that is partitioned with the excluded voters. So either the exclusion expires, and a slow restart needs a vouch, or it
does not, and losing all witnesses blocks the voter. With two witnesses the second case takes four of five voters down at once, so there is no lease.
With one witness it takes a pause of one node and the death of another, so the first 5 minutes have a lease. That is also when a larger cluster gives up a dead voter.

Rejected: no lease when the silent voter's port refuses connections. A crashed voter needs everyone's reply anyway, but "A crashes, C dies, A restarts" would need a second operator step.

## Sequences

A, B, C are three voters; AB, CD, E are the zones of five. The lost voters do not return unless stated.

| Sequence | 0.3.0 | Now |
|---|---|---|
| A lost; B crashes and polls C within 12 s | vouch | serves |
| A lost; B crashes and takes longer | vouch | vouch; serves if A had been lost for 5 minutes |
| A lost; B stops gracefully, for any time | serves | serves |
| A lost; B returns with an old or empty disk | waits for A | serves |
| B stops gracefully; A, which is not the witness, is lost; B starts within 45 s | serves | serves |
| A lost; B and C restart together | vouch | vouch |
| A cut off; C lost; A returns | serves | serves 13.3 s after C's loss; **operator** if A was cut off for 5 minutes |
| A crashes; C lost; A restarts | vouch | vouch; also the file's deletion if A was down for 5 minutes |
| AB lost; C, D or E restarts | vouch | serves |
| AB lost; C and D restart together | vouch | vouch |
| C stops; AB lost; C starts | vouch | vouch |
| AB cut off; C lost; AB returns | serves | serves |
| AB cut off; CD, or D and E, lost; AB returns | serves | **operator** |
| 2+2 voters: A lost; B restarts | vouch | serves |
| A non-voter or a zone has been dead for 5 minutes; all others restart together | serves | serves after 10 s |
| All nodes lose power; a non-voter does not return | serves | **vouch** ([why](two-rolled-back-disks.md#the-rule)) |
| A lost; B's polls of C fail for a moment while B stops gracefully | serves | serves |

That vouch is the one exception to the goal of no new operator: the alternative loses acknowledged writes.
The other two new operator steps follow the simultaneous loss of voters in two zones: two of three, or four of five. Neither is needed if a witness returns, even restarted.

## What the first sketch missed

Each is a mutant in `ProtocolModelTest`, with a script that loses an entry.

- The witness may lack entries that the voter acknowledged before the exclusion. The exclusion carries the voter's last entry, which the replies must reach.
- A run that recovers and then joins the excluded voter leaves the witness confirming the next run. Runs inherit exclusions.
- Two exclusions with disjoint witnesses let one run recover through A and the next through C. A new one starts only after the old one has ended.
- A withdrawal counts only when a witness returns a later sequence number. "I hold nothing" is no proof, because the reply with the exclusion may be in flight.

## What failed

- The model's schedules of single random actions recovered through an exclusion 36 times in 200 schedules on three voters, and twice on five. They found one of six mutants, once.
  Schedules of whole rounds within changing partitions recover that way about once per schedule. On three voters they find all six without a script: five in 2 to 23 of 500
  schedules, and the overlapping exclusions only later. On five voters 500 schedules found two of the six, so that evidence is weaker.
- A voter that was stopped just after the leader's crash chose that leader as its witness, from a reply that was still current. The model checks only safety; `ReturningVoterTest` found it.
  A stop now uses only replies that were requested after it began.
- Removing the graceful stop's record also removed the test in which a stopping voter's last polls fail. Its equivalent failed: with no reply at all, the voter took its stop for a full one
  and withdrew its exclusion, so its next start needed a vouch. It now waits for a voter that was running within the last 5 s.
