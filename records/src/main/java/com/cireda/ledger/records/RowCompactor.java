package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.Sending;
import com.cireda.ledger.model.SentRow;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes the old repeats of a log, such as those of a list that is in every message. A removal is
 * kept only if the rows still reduce to the same readings and disputes.
 */
public final class RowCompactor {
  /** How many of the latest repeats stay, so that a late row finds its neighbours. */
  private static final int RECENT_REPEAT_COUNT = 8;

  private static final int MIN_REMOVAL_COUNT = 64;
  private static final int MAX_REDUCTION_COUNT = 48;

  private record Repeat(Fact content, Sending sending) {}

  private final SentRows rows;
  private final Supplier<Reduction> reducer;
  private int reductionCount;

  /**
   * {@code reducer} reduces the present content of {@code rows}, with any logs that they affect.
   */
  public RowCompactor(SentRows rows, Supplier<Reduction> reducer) {
    this.rows = rows;
    this.reducer = reducer;
  }

  /** Does nothing until a third of the sendings are old repeats, which amortizes the reductions. */
  public void compactRows() {
    List<Repeat> all =
        rows.listRows().stream()
            .flatMap(row ->
                row.getSendingsList().stream().map(sending -> new Repeat(row.getFact(), sending)))
            .sorted(Comparator.comparingLong(repeat -> repeat.sending().getRecordedSecond()))
            .toList();
    // A value that recurs is mostly a measurement, which no attempt would remove.
    if (all.size() < SentRows.MAX_SENDING_COUNT
        && all.stream().anyMatch(RowCompactor::isMeasurement)) {
      return;
    }
    List<Repeat> removable =
        all.stream()
            .collect(
                Collectors.groupingBy(
                    RowCompactor::getSeriesKey, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .flatMap(RowCompactor::streamRemovable)
            .sorted(Comparator.comparingLong(repeat -> repeat.sending().getRecordedSecond()))
            .toList();
    if (removable.size() >= Math.max(MIN_REMOVAL_COUNT, all.size() / 3)) {
      removeRepeats(removable, reducer.get());
    }
  }

  private static boolean isMeasurement(Repeat repeat) {
    return repeat.content().getFiling().getEvent().getKind() == RecordEvent.Kind.MEASUREMENT;
  }

  /** Mentioned items accumulate for life, so only their first and last repeats stay. */
  private static Stream<Repeat> streamRemovable(List<Repeat> series) {
    boolean isMention =
        series.getFirst().content().getFiling().getEvent().getAction()
            == RecordEvent.Action.MENTION;
    return series.stream()
        .limit(Math.max(0, series.size() - (isMention ? 1 : RECENT_REPEAT_COUNT)))
        .skip(1);
  }

  private static List<Object> getSeriesKey(Repeat repeat) {
    Fact content = repeat.content();
    return List.of(
        content.getPatientId(), content.getRecordId(), content.getCode(), content.getFiling());
  }

  private void removeRepeats(List<Repeat> removable, Reduction expected) {
    // Breadth first, so that the largest ranges are tried before the reductions run out.
    var ranges = new ArrayDeque<>(List.of(removable));
    while (!ranges.isEmpty() && reductionCount++ < MAX_REDUCTION_COUNT) {
      List<Repeat> range = ranges.removeFirst();
      range.forEach(repeat -> rows.removeSending(repeat.content(), repeat.sending()));
      if (!reducer.get().equals(expected)) {
        range.forEach(repeat ->
            rows.addRow(
                SentRow.newBuilder()
                    .setFact(repeat.content())
                    .addSendings(repeat.sending())
                    .build()));
        if (range.size() > 1) {
          ranges.addAll(Lists.partition(range, Math.ceilDiv(range.size(), 2)));
        }
      }
    }
  }
}
