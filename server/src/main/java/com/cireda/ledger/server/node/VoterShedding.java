package com.cireda.ledger.server.node;

import com.cireda.ledger.log.LogStatus.Role;
import java.time.Duration;

/**
 * Decides when a voter sends its clients to other gateways. Every sync waits for the leader and for
 * a follower's tail, so a queue for their CPUs delays the whole cluster (journal/scaling.md).
 */
final class VoterShedding {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /**
   * Shedding starts at this rate and ends at half of it, so an idle voter passes {@code /ready}.
   */
  private static final int BUSY_ENTRIES_PER_SECOND = 400;

  private long sampledIndex = Long.MAX_VALUE;
  private long sampledNanos;
  private boolean isLogBusy;
  private volatile boolean shedding;

  VoterShedding(long nowNanos) {
    sampledNanos = nowNanos;
  }

  boolean isShedding() {
    return shedding;
  }

  /** For one thread. {@code readyCount} counts the ready nodes, voters included. */
  void updateDecision(
      Role role, int voterCount, long readyCount, long committedIndex, long nowNanos) {
    if (nowNanos - sampledNanos >= SAMPLE_INTERVAL.toNanos()) {
      double entriesPerSecond = (committedIndex - sampledIndex) * 1e9 / (nowNanos - sampledNanos);
      isLogBusy = entriesPerSecond * (isLogBusy ? 2 : 1) >= BUSY_ENTRIES_PER_SECOND;
      sampledIndex = committedIndex;
      sampledNanos = nowNanos;
    }
    boolean hasSpareGateways =
        switch (role) {
          case LEADER -> readyCount >= 6;
          case FOLLOWER -> readyCount >= 3L * voterCount;
          case RECOVERING, NON_VOTER -> false;
        };
    shedding = isLogBusy && hasSpareGateways;
  }
}
