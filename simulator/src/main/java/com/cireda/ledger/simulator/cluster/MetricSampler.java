package com.cireda.ledger.simulator.cluster;

import com.cireda.ledger.simulator.measure.Meter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Adds the increase of the nodes' histograms and cache counters to a meter. */
public final class MetricSampler {
  /**
   * Starts the name {@code metric.NAME.LABEL_VALUE...} of each counter. Sums are in nanoseconds.
   */
  public static final String PREFIX = "metric.";

  private static final Pattern SERIES =
      Pattern.compile(
          "(?m)^((?:cireda_sync_stage|jvm_gc_pause)_seconds_(?:bucket|sum)"
              + "|cireda_(?:cache_lookups|allocated_bytes)_total)(.*) (\\S+)$");
  private static final Pattern LABEL = Pattern.compile("\\b(?:stage|cache|result|le)=\"([^\"]*)\"");

  private final ClusterObserver observer;

  public MetricSampler(ClusterObserver observer) {
    this.observer = observer;
  }

  /** Omits a node whose counters have fallen, because it has restarted. */
  public void samplePhase(CountDownLatch loadEnd, Meter meter) throws InterruptedException {
    Map<String, String> startTextsByNodeId = observer.readMetrics();
    loadEnd.await();
    observer
        .readMetrics()
        .forEach((nodeId, text) -> {
          Map<String, Long> increases = parseCounters(text);
          parseCounters(startTextsByNodeId.getOrDefault(nodeId, text))
              .forEach((name, value) -> increases.merge(name, -value, Long::sum));
          if (increases.values().stream().allMatch(value -> value >= 0)) {
            increases.forEach(meter::addCount);
          }
        });
  }

  private static Map<String, Long> parseCounters(String text) {
    var counters = new HashMap<String, Long>();
    for (Matcher series = SERIES.matcher(text); series.find(); ) {
      var name = new StringBuilder(PREFIX).append(series.group(1));
      LABEL
          .matcher(series.group(2))
          .results()
          .forEach(label -> name.append('.').append(label.group(1)));
      double scale = series.group(1).endsWith("_sum") ? 1e9 : 1;
      counters.merge(
          name.toString(), Math.round(Double.parseDouble(series.group(3)) * scale), Long::sum);
    }
    return counters;
  }
}
