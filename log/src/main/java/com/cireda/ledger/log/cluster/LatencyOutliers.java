package com.cireda.ledger.log.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The nodes that are healthy but short of CPU time, such as a busy leader or a virtual machine on a
 * busy host. A sync waits for the slowest of many nodes, so a large cluster does better without
 * them. One thread updates it; journal/scaling.md has the figures.
 */
final class LatencyOutliers {
  private static final double MIN_RATIO_TO_MEDIAN = 1.5;

  /** The others take over an outlier's clients, so a small cluster has none. */
  private static final int NODES_PER_OUTLIER = 6;

  /** The time constant of the means, in updates. */
  private static final int SMOOTHING_STEP_COUNT = 100;

  /** Differences between shorter round trips do not matter to a sync. */
  private static final long MIN_ROUND_TRIP_NANOS = 2_000_000;

  /** Means of logarithms, which one pause hardly moves. */
  private final Map<String, Double> meansByNodeId = new HashMap<>();

  private volatile Set<String> outlierIds = Set.of();

  boolean contains(String nodeId) {
    return outlierIds.contains(nodeId);
  }

  void updateOutliers(Set<String> nodeIds, ToLongFunction<String> roundTripNanos) {
    for (String id : nodeIds) {
      meansByNodeId.merge(
          id,
          Math.log((double) Math.max(roundTripNanos.applyAsLong(id), MIN_ROUND_TRIP_NANOS)),
          (mean, sample) -> mean + (sample - mean) / SMOOTHING_STEP_COUNT);
    }
    meansByNodeId.keySet().retainAll(nodeIds);
    List<Map.Entry<String, Double>> ranked =
        meansByNodeId.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    double limit = ranked.get(ranked.size() / 2).getValue() + Math.log(MIN_RATIO_TO_MEDIAN);
    outlierIds =
        ranked.stream()
            .limit(ranked.size() / NODES_PER_OUTLIER)
            .filter(node -> node.getValue() > limit)
            .map(Map.Entry::getKey)
            .collect(Collectors.toUnmodifiableSet());
  }
}
