package com.cireda.ledger.log.raft;

import java.time.Duration;

/**
 * Confines the votes of a term to one vote lifetime from its first request. A restarted voter waits
 * that long for the others to know of any vote that it has lost. Ratis starts its own timeout only
 * after it has submitted every request, so a pause of the candidate would extend it.
 */
final class VoteDeadline {
  private final long lifetimeNanos;
  private long term = -1;
  private long deadlineNanos;

  VoteDeadline(Duration lifetime) {
    lifetimeNanos = lifetime.toNanos();
  }

  /** Called before each request is sent. */
  synchronized void recordRequest(long requestTerm, long nowNanos) {
    if (requestTerm > term) {
      term = requestTerm;
      deadlineNanos = nowNanos + lifetimeNanos;
    }
  }

  synchronized boolean acceptsVote(long voteTerm, long nowNanos) {
    return voteTerm == term && nowNanos - deadlineNanos <= 0;
  }
}
