package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;

/**
 * The large charts that a node's partitions have evaluated recently. No result depends on it.
 * Thread-safe.
 */
public final class ChartCache {
  /**
   * {@code owner} stands for one instance of a partition, whose successor may be at an earlier
   * entry.
   */
  record Key(Object owner, String memberId, long rulesActivatedAt) {}

  /** Its monitor guards the chart, so a second thread waits for a load instead of repeating it. */
  static final class Entry {
    @Nullable RelevantChart chart;

    /** The {@code started_at} of the generation that {@code chart} was loaded from. */
    long generation;

    private volatile int weight;
  }

  private final long minChartHeapBytes;
  private final Cache<Key, Entry> entries;
  private volatile long rulesActivatedAt;

  public ChartCache(long maxBytes) {
    this(maxBytes, ChartMemory.SMALL_CHART_HEAP_BYTES);
  }

  /** Caches the charts whose whole timeline would take more than {@code minChartHeapBytes}. */
  public ChartCache(long maxBytes, long minChartHeapBytes) {
    this.minChartHeapBytes = minChartHeapBytes;
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .<Key, Entry>weigher((_, entry) -> entry.weight)
            .build();
  }

  boolean admitsChart(ChartHandle chart) {
    return chart.estimateHeapBytes() > minChartHeapBytes;
  }

  @Nullable Entry findEntry(Key key) {
    return entries.getIfPresent(key);
  }

  Entry getOrCreateEntry(Key key) {
    if (key.rulesActivatedAt() != rulesActivatedAt) {
      // A chart retains its bundle's code tables, which its weight does not count.
      rulesActivatedAt = key.rulesActivatedAt();
      entries
          .asMap()
          .keySet()
          .removeIf(other -> other.rulesActivatedAt() != key.rulesActivatedAt());
    }
    return entries.get(key, _ -> new Entry());
  }

  void putChart(Key key, Entry entry, RelevantChart chart) {
    entry.chart = chart;
    entry.weight = Math.clamp(chart.estimateHeapBytes(), 1, Integer.MAX_VALUE);
    entries.put(key, entry);
  }
}
