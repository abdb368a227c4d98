package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.topology.Topology.Placement;
import com.cireda.ledger.server.transport.wire.NodeReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The share of its full speed at which background work may run: bulk batches, recomputation and
 * copies of replicas. It falls linearly with the lag of the slowest partition, judged by the best
 * majority of its replicas, so that one slow node does not throttle the rest. A {@link
 * SyncDelayLimit} caps it.
 */
public final class BackgroundBudget {
  /** The lag at which the share is 0. */
  private static final double MAX_LAG_MILLIS = 100;

  /** Unlike a bulk batch, work that the cluster has already taken on must finish. */
  private static final double MIN_PACED_SHARE = 0.1;

  private static final long MAX_BULK_CREDIT_BYTES = 2 << 20;

  /** The share that one batch in flight takes. Below it, batches start only in some intervals. */
  private static final double BATCH_SHARE = 1.0 / 8;

  /** About a second. */
  private static final int RECENT_UPDATE_COUNT = 10;

  private final SyncDelayLimit syncDelayLimit = new SyncDelayLimit();
  private double unusedShare;
  private volatile boolean isBulkPaused;
  private volatile double share = 1;
  private volatile int updatesSinceSync;
  private volatile double applyLagMillis;
  private volatile double medianApplyLagMillis;

  /** Returns the age of the oldest committed entry that a partition's majority has not applied. */
  public long getApplyLagMillis() {
    return (long) applyLagMillis;
  }

  /** Returns how many bytes of bulk requests this gateway may have in flight. */
  public long getBulkCreditBytes() {
    return isBulkPaused ? 0 : (long) (share * MAX_BULK_CREDIT_BYTES);
  }

  /**
   * Returns how long a step must take, with the pause after it, if it takes {@code nanos} at full
   * speed.
   */
  public long scaleDuration(long nanos) {
    return scaleDuration(nanos, NodeReport.getDefaultInstance());
  }

  /** As {@link #scaleDuration(long)}, for a step that also burdens the node of {@code report}. */
  public long scaleDuration(long nanos, NodeReport report) {
    return (long) (nanos / Math.max(MIN_PACED_SHARE, Math.min(share, 1 - computeLag(report))));
  }

  /** Whether any node has served a sync in the last second. */
  public boolean hasRecentSync() {
    return updatesSinceSync < RECENT_UPDATE_COUNT;
  }

  /** Whether a node is so far behind most others that its work is better done elsewhere. */
  public boolean isStraggler(NodeReport report) {
    return report.getApplyLagMillis() > MAX_LAG_MILLIS + 2 * medianApplyLagMillis;
  }

  public void updateFromReports(Topology topology, Reports reports) {
    double maxApplyLagMillis = 0;
    double maxLag = 0;
    var servingById = new HashMap<String, NodeReport>();
    for (int partition = 0; partition < topology.placements().size(); partition++) {
      Placement placement = topology.placements().get(partition);
      var serving = new ArrayList<NodeReport>();
      for (String nodeId : placement.replicas()) {
        if (reports.isServing(nodeId, partition)) {
          serving.add(servingById.computeIfAbsent(nodeId, reports::getLast));
        }
      }
      int majority = placement.countMajority();
      maxApplyLagMillis =
          Math.max(maxApplyLagMillis, selectNth(serving, majority, NodeReport::getApplyLagMillis));
      maxLag = Math.max(maxLag, selectNth(serving, majority, BackgroundBudget::computeLag));
    }
    // Among many nodes, two slow ones that share a partition would otherwise excuse each other.
    medianApplyLagMillis =
        selectNth(servingById.values(), servingById.size() / 2 + 1, NodeReport::getApplyLagMillis);
    applyLagMillis = maxApplyLagMillis;
    List<NodeReport> reachable =
        topology.members().stream()
            .map(Topology.Member::id)
            .filter(reports::isReachable)
            .map(reports::getLast)
            .toList();
    share = (1 - maxLag) * syncDelayLimit.updateLimit(reachable);
    int previousCount = updatesSinceSync;
    updatesSinceSync =
        reachable.stream().anyMatch(report -> report.getSyncCount() > 0)
            ? 0
            : Math.min(previousCount + 1, RECENT_UPDATE_COUNT);
    unusedShare += share;
    isBulkPaused = unusedShare < BATCH_SHARE;
    unusedShare %= BATCH_SHARE;
  }

  /** Returns from 0 to 1 how far a node is behind with its entries, syncs or compactions. */
  private static double computeLag(NodeReport report) {
    double waitMillis = (double) Math.max(report.getApplyLagMillis(), report.getSyncWaitMillis());
    return Math.min(1, Math.max(waitMillis / MAX_LAG_MILLIS, report.getStoragePressure()));
  }

  /** Returns the {@code rank}-th lowest value, the highest if there are fewer, or else 0. */
  private static double selectNth(
      Collection<NodeReport> reports, int rank, ToDoubleFunction<NodeReport> getValue) {
    return reports.stream().mapToDouble(getValue).sorted().limit(rank).max().orElse(0);
  }
}
