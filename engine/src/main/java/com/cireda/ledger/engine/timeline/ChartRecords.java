package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.model.Fact;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Iterates over a chart of any size in bounded memory, in the order of its {@link Timeline}. */
public final class ChartRecords {
  /** Items with which an iteration from {@code startIndex} begins. The first part's is zero. */
  public record Part<T>(int startIndex, Iterable<T> items) {}

  private static final int MAX_FIRST_RECORD_COUNT = 512;

  private final StoredChart chart;
  private final int engineVersion;
  private final int maxWindowHeapBytes;
  private final Map<Long, Timeline> timelinesByTime = new HashMap<>();

  public ChartRecords(StoredChart chart, int engineVersion) {
    this(chart, engineVersion, ChartMemory.BUDGET_BYTES);
  }

  ChartRecords(StoredChart chart, int engineVersion, int maxWindowHeapBytes) {
    this.engineVersion = engineVersion;
    this.chart = chart;
    this.maxWindowHeapBytes = maxWindowHeapBytes;
  }

  public FluentIterable<RecordHistory> iterateRecords(long asOf) {
    return iterateWindows(asOf, asOf, 0).transformAndConcat(RecordWindows.Window::records);
  }

  /**
   * Iterates over the items that {@code expand} finds in the records from {@code startIndex} on.
   */
  public <T> Iterable<Part<T>> iterateParts(
      long asOf, int startIndex, Function<RecordHistory, Iterable<T>> expand) {
    return iterateWindows(asOf, asOf, startIndex).transform(window -> expandWindow(window, expand));
  }

  /**
   * As {@link #iterateParts}, for a caller that probably stops within {@code recordCount} records.
   * The others are parsed only if it continues.
   */
  public <T> Iterable<Part<T>> iterateFirstParts(
      long asOf, int startIndex, int recordCount, Function<RecordHistory, Iterable<T>> expand) {
    if (chart.isStreamed() || startIndex > 0 || recordCount > MAX_FIRST_RECORD_COUNT) {
      return iterateParts(asOf, startIndex, expand);
    }
    List<RecordHistory> first =
        RecordWindows.readFirstRecords(chart, engineVersion, asOf, recordCount, maxWindowHeapBytes);
    Iterable<RecordHistory> others =
        () -> Iterables.skip(getRecords(asOf).values(), first.size()).iterator();
    return List.of(
        new Part<>(0, FluentIterable.concat(first, others).transformAndConcat(expand::apply)));
  }

  /**
   * Iterates over the observations that are effective as of {@code asOf} but not {@code
   * comparedTime}.
   */
  public Iterable<Part<Fact>> iterateDifference(long asOf, long comparedTime, int startIndex) {
    return iterateWindows(asOf, comparedTime, startIndex)
        .transform(window ->
            expandWindow(
                window,
                record ->
                    Iterables.filter(
                        subtractEffective(record, window.comparedRecords()),
                        Timeline::isObservation)));
  }

  private static <T> Part<T> expandWindow(
      RecordWindows.Window window, Function<RecordHistory, Iterable<T>> expand) {
    return new Part<>(
        window.startIndex(),
        FluentIterable.from(window.records()).transformAndConcat(expand::apply));
  }

  private FluentIterable<RecordWindows.Window> iterateWindows(
      long asOf, long comparedTime, int startIndex) {
    if (chart.isStreamed() || startIndex > 0) {
      return FluentIterable.from(() ->
          new RecordWindows(
              chart, engineVersion, asOf, comparedTime, startIndex, maxWindowHeapBytes));
    }
    return FluentIterable.of(
        new RecordWindows.Window(
            0, List.copyOf(getRecords(asOf).values()), getRecords(comparedTime)));
  }

  private Map<RecordKey, RecordHistory> getRecords(long asOf) {
    return timelinesByTime
        .computeIfAbsent(asOf, _ -> Timeline.of(chart, asOf, engineVersion))
        .getRecords();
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
