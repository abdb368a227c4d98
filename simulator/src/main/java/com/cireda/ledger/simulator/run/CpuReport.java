package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.cluster.CpuSampler;
import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.tablets.SimulatedDevice;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;

/** The CPU time of a sync, including the feeds' work at the same time, in microseconds. */
final class CpuReport {
  /** Smaller thread groups are summed as {@code other}. */
  private static final double MIN_GROUP_SHARE = 0.005;

  private final Measurement measurement;
  private final long syncCount;

  private CpuReport(Measurement measurement) {
    this.measurement = measurement;
    double endSeconds = measurement.computeEndSeconds("cpuWindow");
    syncCount =
        measurement.getSamples(SimulatedDevice.SYNC_SERIES).stream()
            .filter(sync -> sync.computeEndMicros() / 1e6 <= endSeconds)
            .count();
  }

  /** Only the first of {@code shardCount} shards samples its generator. */
  static void writeCpuPerSync(ObjectNode target, Measurement measurement, int shardCount) {
    var report = new CpuReport(measurement);
    if (report.syncCount > 0) {
      report.writeNodes(target);
      Map<String, Long> groups =
          measurement.selectCounters("threadCpuNanos." + CpuSampler.GENERATOR);
      groups.replaceAll((_, nanos) -> nanos * shardCount);
      report.writeGroups(target.putObject(CpuSampler.GENERATOR), sumValues(groups), groups);
    }
  }

  /** Subtracts the CPU time per second of {@code feedAlone}, a phase without syncs. */
  static void writeCpuApartFromFeed(
      ObjectNode target, Measurement measurement, Measurement feedAlone) {
    var report = new CpuReport(measurement);
    if (report.syncCount > 0) {
      long feedNanos =
          Math.round(
              sumValues(feedAlone.selectCounters("cpuNanos"))
                  / feedAlone.computeEndSeconds("cpuWindow")
                  * measurement.computeEndSeconds("cpuWindow"));
      target
          .withObjectProperty("cluster")
          .put(
              "apartFromFeed",
              report.toMicrosPerSync(
                  sumValues(measurement.selectCounters("cpuNanos")) - feedNanos));
    }
  }

  private void writeNodes(ObjectNode target) {
    Map<String, Long> totals = measurement.selectCounters("cpuNanos");
    Map<String, Long> clusterGroups = new HashMap<>();
    ObjectNode cluster = target.putObject("cluster");
    totals.forEach((nodeId, totalNanos) -> {
      Map<String, Long> groups = measurement.selectCounters("threadCpuNanos." + nodeId);
      groups.forEach((group, nanos) -> clusterGroups.merge(group, nanos, Long::sum));
      writeGroups(target.putObject(nodeId), totalNanos, groups);
    });
    writeGroups(cluster, sumValues(totals), clusterGroups);
  }

  private void writeGroups(ObjectNode target, long totalNanos, Map<String, Long> nanosByGroup) {
    target.put("total", toMicrosPerSync(totalNanos));
    nanosByGroup.values().removeIf(nanos -> nanos < totalNanos * MIN_GROUP_SHARE);
    nanosByGroup.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(group -> target.put(group.getKey(), toMicrosPerSync(group.getValue())));
    if (!nanosByGroup.isEmpty()) {
      target.put("other", toMicrosPerSync(Math.max(0, totalNanos - sumValues(nanosByGroup))));
    }
  }

  private long toMicrosPerSync(long nanos) {
    return nanos / syncCount / 1000;
  }

  private static long sumValues(Map<String, Long> values) {
    return values.values().stream().mapToLong(Long::longValue).sum();
  }
}
