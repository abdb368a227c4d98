package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.transport.wire.NodeReport;
import java.util.List;

/**
 * An integral controller for the share of background work at which few syncs are slow. Replicas lag
 * only long after background work has begun to delay syncs. For one thread;
 * journal/background-budget.md has the figures.
 */
final class SyncDelayLimit {
  private static final double TOLERATED_SLOW_SHARE = 0.02;
  private static final double MIN_LIMIT = 1.0 / 64;

  /** The limit's relative growth per update without a slow sync. */
  private static final double GAIN = 0.05;

  /** Bounds the effect of one pause, during which every sync is slow. */
  private static final double MAX_ERROR = 6;

  /** With fewer syncs, a single slow one would count for too much. */
  private static final int MIN_SYNC_COUNT = 10;

  private double limit = 1;

  /** Returns the limit after one more interval's {@code reports}. */
  double updateLimit(List<NodeReport> reports) {
    double slowCount = reports.stream().mapToInt(NodeReport::getSlowSyncCount).sum();
    int syncCount =
        Math.max(MIN_SYNC_COUNT, reports.stream().mapToInt(NodeReport::getSyncCount).sum());
    double error = Math.min(slowCount / syncCount / TOLERATED_SLOW_SHARE - 1, MAX_ERROR);
    limit = Math.clamp(limit * Math.exp(-GAIN * error), MIN_LIMIT, 1);
    return limit;
  }
}
