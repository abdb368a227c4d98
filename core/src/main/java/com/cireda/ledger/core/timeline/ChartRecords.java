package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.Fact;
import com.google.common.collect.FluentIterable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Iterates over a chart of any size in bounded memory, in the order of its {@link Timeline}. */
public final class ChartRecords {
  private final StoredChart chart;
  private final int maxWindowHeapBytes;
  private final Map<Long, Timeline> timelinesByTime = new HashMap<>();

  public ChartRecords(StoredChart chart) {
    this(chart, ChartMemory.BUDGET_BYTES);
  }

  ChartRecords(StoredChart chart, int maxWindowHeapBytes) {
    this.chart = chart;
    this.maxWindowHeapBytes = maxWindowHeapBytes;
  }

  public FluentIterable<RecordHistory> iterateRecords(long asOf) {
    return iterateWindows(asOf, asOf).transformAndConcat(RecordWindows.Window::records);
  }

  /**
   * Iterates over the observations that are effective as of {@code asOf} but not {@code
   * comparedTime}.
   */
  public Iterable<Fact> iterateDifference(long asOf, long comparedTime) {
    return iterateWindows(asOf, comparedTime)
        .transformAndConcat(window ->
            FluentIterable.from(window.records())
                .transformAndConcat(record -> subtractEffective(record, window.comparedRecords())))
        .filter(Timeline::isObservation);
  }

  private FluentIterable<RecordWindows.Window> iterateWindows(long asOf, long comparedTime) {
    if (chart.isStreamed()) {
      return FluentIterable.from(
          () -> new RecordWindows(chart, asOf, comparedTime, maxWindowHeapBytes));
    }
    return FluentIterable.of(
        new RecordWindows.Window(List.copyOf(getRecords(asOf).values()), getRecords(comparedTime)));
  }

  private Map<RecordKey, RecordHistory> getRecords(long asOf) {
    return timelinesByTime.computeIfAbsent(asOf, _ -> Timeline.of(chart, asOf)).getRecords();
  }

  private static List<Fact> subtractEffective(
      RecordHistory record, Map<RecordKey, RecordHistory> comparedRecords) {
    RecordHistory compared = comparedRecords.get(RecordKey.of(record.getRevisions().getFirst()));
    if (compared == null) {
      return record.listEffective();
    }
    var excluded = new HashSet<>(compared.listEffective());
    return record.listEffective().stream().filter(fact -> !excluded.contains(fact)).toList();
  }
}
