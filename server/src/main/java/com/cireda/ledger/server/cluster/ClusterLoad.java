package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.topology.Topology.Placement;
import com.cireda.ledger.server.transport.wire.NodeReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.function.ToDoubleFunction;

/** Derives from the reports how much background work the cluster can take. */
public final class ClusterLoad {
  private static final long MAX_BULK_CREDIT_BYTES = 2 << 20;

  /** Pressure rises from 0 to 1 between these apply lags. */
  private static final double LOW_LAG_MILLIS = 10;

  private static final double HIGH_LAG_MILLIS = 100;

  /** Queues form, and lags follow, only above these CPU loads. */
  private static final double LOW_CPU_LOAD = 0.55;

  private static final double HIGH_CPU_LOAD = 0.8;

  private volatile LoadSignals signals = new LoadSignals(0, MAX_BULK_CREDIT_BYTES);
  private volatile double pressure;
  private volatile double medianLagMillis;

  public LoadSignals getSignals() {
    return signals;
  }

  /** Returns 0 when replicas keep up, rising to 1 when background work should nearly stop. */
  double getPressure() {
    return pressure;
  }

  /** Whether the node's lag adds to the pressure. */
  static boolean isLagging(NodeReport report) {
    return report.getApplyLagMillis() > LOW_LAG_MILLIS;
  }

  /** As {@link #getPressure}, for work that burdens one node. */
  static double computeNodePressure(NodeReport report) {
    double cpuPressure = (report.getCpuLoad() - LOW_CPU_LOAD) / (HIGH_CPU_LOAD - LOW_CPU_LOAD);
    return Math.clamp(
        Math.max(cpuPressure, computeLagPressure((double) report.getApplyLagMillis())), 0, 1);
  }

  private static double computeLagPressure(double lagMillis) {
    return (lagMillis - LOW_LAG_MILLIS) / (HIGH_LAG_MILLIS - LOW_LAG_MILLIS);
  }

  /** Whether a node is so far behind most others that its work is better done elsewhere. */
  public boolean isStraggler(NodeReport report) {
    return report.getApplyLagMillis() > HIGH_LAG_MILLIS + 2 * medianLagMillis;
  }

  public void updateFromReports(Topology topology, Reports reports) {
    double lagMillis = 0;
    double storagePressure = 0;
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
      lagMillis = Math.max(lagMillis, selectNth(serving, majority, NodeReport::getApplyLagMillis));
      storagePressure =
          Math.max(storagePressure, selectNth(serving, majority, NodeReport::getStoragePressure));
    }
    // Among many nodes, two slow ones that share a partition would otherwise excuse each other.
    medianLagMillis =
        selectNth(servingById.values(), servingById.size() / 2 + 1, NodeReport::getApplyLagMillis);
    pressure = Math.clamp(Math.max(computeLagPressure(lagMillis), storagePressure), 0, 1);
    signals = new LoadSignals((long) lagMillis, (long) ((1 - pressure) * MAX_BULK_CREDIT_BYTES));
  }

  /** Returns the {@code rank}-th lowest value, the highest if there are fewer, or else 0. */
  private static double selectNth(
      Collection<NodeReport> reports, int rank, ToDoubleFunction<NodeReport> getValue) {
    return reports.stream().mapToDouble(getValue).sorted().limit(rank).max().orElse(0);
  }
}
