package com.cireda.ledger.log.voter;

import com.cireda.ledger.log.raft.RaftSession;

/**
 * The states of a {@link Voter}. A run passes through them in this order. The end of its session,
 * in any state, leads to {@link Closed} with a new run.
 */
sealed interface VoterState {
  VoterRun run();

  /** No Raft server runs: the node is no voter, has no log yet, or cannot open it. */
  record Closed(VoterRun run) implements VoterState {}

  /** A state in which a Raft server runs. */
  sealed interface Open extends VoterState {
    RaftSession session();
  }

  /** Answers polls, but no Raft request, until {@link RecoveryPolicy} accepts the replies. */
  record AwaitingReplies(VoterRun run, RaftSession session) implements Open {}

  /** Acknowledges entries. It votes only for a log that reaches the target, and never stands. */
  record CatchingUp(VoterRun run, RaftSession session) implements Open {}

  /** Has every entry that an earlier run may have acknowledged. Votes and stands for election. */
  record Voting(VoterRun run, RaftSession session) implements Open {}
}
