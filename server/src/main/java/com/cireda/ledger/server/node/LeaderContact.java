package com.cireda.ledger.server.node;

import java.time.Duration;

/** Decides from periodic samples whether the log advances under an unreachable leader. */
final class LeaderContact {
  /** Above the time in which polls find a new leader whose entries have arrived. */
  private static final Duration LEADER_POLL_TIMEOUT = Duration.ofMillis(500);

  private volatile boolean lacksLeader;
  private boolean wasLeaderMissing;
  private long missingSinceNanos;

  boolean lacksLeader() {
    return lacksLeader;
  }

  /** One thread calls this. The time before the first sample without a leader does not count. */
  void recordSample(long nowNanos, boolean hasLeader, boolean isReceivingEntries) {
    boolean isElection = !lacksLeader && !isReceivingEntries;
    boolean isLeaderMissing = !hasLeader && !isElection;
    if (!wasLeaderMissing) {
      missingSinceNanos = nowNanos;
    }
    wasLeaderMissing = isLeaderMissing;
    lacksLeader = isLeaderMissing && nowNanos - missingSinceNanos > LEADER_POLL_TIMEOUT.toNanos();
  }
}
