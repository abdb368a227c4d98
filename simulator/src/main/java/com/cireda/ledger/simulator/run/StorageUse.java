package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.measure.Measurement;
import java.io.IOException;
import java.util.List;

/**
 * Bytes on disk per fact and copy, over the population and the feeds of all runs.
 *
 * @param bytesPerFact facts with their indexes
 * @param totalBytesPerFact everything that the nodes store
 */
record StorageUse(long factCount, double bytesPerFact, double totalBytesPerFact) {
  private static final int REPLICA_COUNT = 3;

  static StorageUse of(
      List<ClusterObserver.NodeStatus> statuses,
      SimulationDirectory files,
      SimulationDirectory.Loaded loaded)
      throws IOException {
    long factCount = loaded.factCount();
    for (int runNumber = files.readLastRunNumber(); runNumber > 0; runNumber--) {
      factCount +=
          files.readResults(runNumber).stream().mapToLong(StorageUse::countFeedFacts).sum();
    }
    double copyCount = (double) factCount * Math.min(REPLICA_COUNT, statuses.size());
    return new StorageUse(
        factCount,
        statuses.stream().mapToLong(ClusterObserver.NodeStatus::factBytes).sum() / copyCount,
        statuses.stream().mapToLong(ClusterObserver.NodeStatus::storedBytes).sum() / copyCount);
  }

  /** Duplicate rows store nothing, so they do not count. */
  private static long countFeedFacts(SimulationDirectory.ShardResult result) {
    Measurement sum =
        Measurement.merge(result.phases().stream().map(PhaseResult::measurement).toList());
    return result.plan().scenario().feeds().entrySet().stream()
        .mapToLong(feed ->
            Math.round(
                sum.getCount(feed.getKey() + ".rows")
                    * (1 - feed.getValue().mix().duplicateShare())))
        .sum();
  }
}
