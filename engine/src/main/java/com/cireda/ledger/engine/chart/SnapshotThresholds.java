package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.timeline.ChartMemory;

/**
 * When a replica writes a rule input snapshot. No result depends on it.
 *
 * @param visitedChartHeapBytes a visited member's chart gets one above this estimate
 * @param otherChartHeapBytes any other chart gets one above this estimate, when it is evaluated
 * @param rewriteBytes one is replaced once its readers parse at least this many bytes of later
 *     facts
 */
public record SnapshotThresholds(
    long visitedChartHeapBytes, long otherChartHeapBytes, int rewriteBytes) {
  public static final SnapshotThresholds DEFAULT =
      new SnapshotThresholds(32 << 10, ChartMemory.SMALL_CHART_HEAP_BYTES, 4 << 10);
}
