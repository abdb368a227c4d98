# A voter that returns with an old or empty disk

## Problem

Raft assumes that a disk keeps what was synced. With stock Ratis, a voter restored from an old copy formed a
quorum with a lagging one while the complete copy was down, and 500 acknowledged entries were lost.

## Options

| Option | Result |
|---|---|
| Gate only empty disks | Misses old copies, which look valid |
| Remove and re-add the voter after each restart | Needs a leader, so it cannot follow a power cut |
| Treat every start as a possible loss of data | Chosen. The cost: with three voters, one dead and another restarted, the cluster waits |

`RecoveryPolicy` is a pure function of the voters' replies, and `VoteGate` enforces its result.

## What the first design missed

All of these came from reasoning or from Ratis's source, not from failures.

- Three replies of four are not enough with five voters. The leader may still count the lost
  acknowledgement, so its own reply is required and its last entry joins the target.
- A candidate may still hold a vote cast before the restart. Unless all voters reply, replies count only if
  requested an election timeout after the restart, when that round has ended.
- "Vote only after catching up" deadlocks after a power cut, when logs differ and nobody leads. If all have
  replied and no quorum has recovered, a voter may vote early, for the most complete log only. (Any voter that catches up now does: [LOG2](bugs/LOG2-catching-up-voter-never-votes.md).)
- If a majority of the disks is empty, the remaining log may lack acknowledged entries. That needs an operator.
- A wiped node whose configuration names only itself as a voter would create a second log. Nodes pass the newest
  voter set along with their status requests, and creation waits one election timeout to hear it. If
  no other node can reach it in that time, it still creates one.
- Ratis elects a sole voter without a request, so the gate did not stop a disk from before the cluster grew. With
  one other voter dead, that node committed on its own (`ReturningVoterTest`). It now sets its log aside on hearing of a
  completed change that the log lacks. If it hears nothing for an election timeout, it cannot tell and still leads.
- A full disk or an I/O error is a restart: the same recovery runs inside the process.

## Evidence

- `ReturningVoterTest` runs the 500-entry case, and empty, corrupt and torn disks, with one, three and five voters.
- `RandomFaultsTest` passed 120 faults on three seeds, with truncation and voter replacement. Its crashes stop a
  node inside the test process, so they lose no unsynced writes.
- One voter of three on a 100 MiB file system, filled by 200 KB entries: the worst wait was 726 ms when it led
  and 37 ms when it followed. It rejoined with an equal log once there was space.

Not tested here: real loss of unsynced writes.
