package com.cireda.ledger.server.replica;

/** What the comparison of digests with the other replicas allows a replica to do. */
public enum VerificationState {
  /** No other replica has confirmed its content since it was opened, so it answers nothing. */
  UNCONFIRMED,
  /**
   * Unconfirmed, but no other replica serves. Until it has caught up it answers reads, because the
   * replay of other partitions may need its rows.
   */
  REPLAY_ONLY,
  CONFIRMED,
  /**
   * Another replica's digest differs and no majority agrees with this one, so it answers nothing.
   */
  DISPUTED
}
