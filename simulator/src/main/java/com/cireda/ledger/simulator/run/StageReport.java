package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.cluster.MetricSampler;
import com.cireda.ledger.simulator.measure.Measurement;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.OptionalLong;

/** What the nodes measured during a phase: the stages of syncs, caches and garbage collection. */
final class StageReport {
  private static final String STAGES = MetricSampler.PREFIX + "cireda_sync_stage_seconds_";
  private static final String PAUSES = MetricSampler.PREFIX + "jvm_gc_pause_seconds_";
  private static final String LAST_BUCKET = "+Inf";
  private static final String TAIL_BUCKET = "0.01";

  private StageReport() {}

  static void writeSections(ObjectNode report, Measurement measurement) {
    ObjectNode stages = report.putObject("stages");
    measurement
        .selectCounters(STAGES + "sum")
        .forEach((stage, sumNanos) ->
            writeHistogram(
                stages.putObject(stage),
                sumNanos,
                measurement.selectCounters(STAGES + "bucket." + stage)));
    writeHitShares(
        report.putObject("cacheHitShares"),
        measurement.selectCounters(MetricSampler.PREFIX + "cireda_cache_lookups_total"));
    ObjectNode collection = report.putObject("garbageCollection");
    writeHistogram(
        collection,
        measurement.getCount(PAUSES + "sum"),
        measurement.selectCounters(PAUSES + "bucket"));
    long syncCount = measurement.getCount(STAGES + "bucket.parse." + LAST_BUCKET);
    if (syncCount > 0) {
      collection.put(
          "allocatedBytesPerSync",
          measurement.getCount(MetricSampler.PREFIX + "cireda_allocated_bytes_total") / syncCount);
    }
  }

  /** Counts the syncs that gateways submitted to the log. */
  static long countCommits(Measurement measurement) {
    return measurement.getCount(STAGES + "bucket.commit." + LAST_BUCKET);
  }

  /** {@code countsByBound} is cumulative, and its keys are seconds. */
  private static void writeHistogram(
      ObjectNode target, long sumNanos, Map<String, Long> countsByBound) {
    long count = countsByBound.getOrDefault(LAST_BUCKET, 0L);
    target.put("count", count);
    if (count > 0) {
      target.put("meanMicros", sumNanos / count / 1000);
      target.put("over10MsCount", count - countsByBound.getOrDefault(TAIL_BUCKET, count));
      findBoundMicros(countsByBound, 0.5 * count)
          .ifPresent(micros -> target.put("p50AtMostMicros", micros));
      findBoundMicros(countsByBound, 0.99 * count)
          .ifPresent(micros -> target.put("p99AtMostMicros", micros));
    }
  }

  private static OptionalLong findBoundMicros(Map<String, Long> countsByBound, double minCount) {
    return countsByBound.entrySet().stream()
        .filter(bucket -> !bucket.getKey().equals(LAST_BUCKET) && bucket.getValue() >= minCount)
        .mapToLong(bucket -> Math.round(Double.parseDouble(bucket.getKey()) * 1e6))
        .min();
  }

  private static void writeHitShares(ObjectNode target, Map<String, Long> counts) {
    counts.forEach((name, hitCount) -> {
      String cache = name.substring(0, name.indexOf('.'));
      long lookupCount = hitCount + counts.getOrDefault(cache + ".miss", 0L);
      if (name.endsWith(".hit") && lookupCount > 0) {
        target.put(cache, Math.round(1e4 * hitCount / lookupCount) / 1e4);
      }
    });
  }
}
