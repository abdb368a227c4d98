package com.cireda.ledger.records;

import com.cireda.ledger.model.RecordEvent;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Sorts events, and lists the orders that their keys leave possible. */
final class EventOrder {
  /** The content only makes the result independent of the order of arrival. */
  private static final Comparator<RowEvent> CANONICAL_ORDER =
      Comparator.comparing(RowEvent::key, OrderingKey.TIME_ORDER)
          .thenComparing(event -> !event.isOriginal())
          .thenComparing(
              event -> event.fact().toByteString(), ByteString.unsignedLexicographicalComparator());

  /** Twice the largest difference between time zones. */
  private static final long MAX_CLOCK_ERROR_SECONDS = TimeUnit.HOURS.toSeconds(52);

  private EventOrder() {}

  /** Returns groups whose keys put each of their events before every event of a later group. */
  static List<List<RowEvent>> groupEvents(List<RowEvent> events) {
    List<RowEvent> sorted = events.stream().sorted(CANONICAL_ORDER).toList();
    LongSummaryStatistics shifts =
        events.stream()
            .mapToLong(event -> event.key().second() - event.key().readSecond())
            .summaryStatistics();
    var startIndexes = new ArrayList<Integer>();
    long dateEndSecond = Long.MIN_VALUE;
    int coveringIndex = 0;
    for (int index = 0; index < sorted.size(); index++) {
      OrderingKey key = sorted.get(index).key();
      if (key.isDate()) {
        dateEndSecond = key.second() + TimeUnit.DAYS.toSeconds(1);
      }
      long uncertaintySeconds =
          key.isFutureDated() || (!key.isDate() && key.second() < dateEndSecond)
              ? MAX_CLOCK_ERROR_SECONDS
              : shifts.getMax() - shifts.getMin();
      // The first event whose minute or hour includes this one's time.
      while (coveringIndex < index
          && sorted.get(coveringIndex).key().getEndSecond() <= key.second()) {
        coveringIndex++;
      }
      long earliestSecond =
          Math.min(key.second() - uncertaintySeconds, sorted.get(coveringIndex).key().second());
      startIndexes.add(index);
      for (int earlier = index - 1;
          earlier >= 0 && sorted.get(earlier).key().second() >= earliestSecond;
          earlier = Math.min(earlier, startIndexes.getLast()) - 1) {
        OrderingKey earlierKey = sorted.get(earlier).key();
        boolean isTied =
            OrderingKey.TIME_ORDER.compare(earlierKey, key) == 0
                || !precedes(sorted.get(earlier), sorted.get(index));
        while (isTied && startIndexes.getLast() > earlier) {
          startIndexes.removeLast();
        }
      }
    }
    startIndexes.add(sorted.size());
    return IntStream.range(1, startIndexes.size())
        .mapToObj(index -> sorted.subList(startIndexes.get(index - 1), startIndexes.get(index)))
        .flatMap(group -> splitGroup(group).stream())
        .toList();
  }

  /** Splits off each event that is known to be last, so that it hides no tie among the others. */
  private static List<List<RowEvent>> splitGroup(List<RowEvent> group) {
    List<BitSet> predecessors = findPredecessors(group);
    var remaining = new BitSet();
    remaining.set(0, group.size());
    var parts = new ArrayList<List<RowEvent>>();
    while (!remaining.isEmpty()) {
      BitSet last = findLast(remaining, predecessors);
      BitSet part = last.cardinality() == 1 ? last : remaining;
      parts.add(part.stream().mapToObj(group::get).toList());
      remaining.andNot(part);
    }
    return parts.reversed();
  }

  private static List<BitSet> findPredecessors(List<RowEvent> group) {
    var predecessors = new ArrayList<BitSet>();
    for (RowEvent event : group) {
      var indexes = new BitSet();
      for (int index = 0; index < group.size(); index++) {
        indexes.set(index, precedes(group.get(index), event));
      }
      predecessors.add(indexes);
    }
    return predecessors;
  }

  /**
   * Returns the {@code indexes} without a successor, or all if contradicting deliveries form a
   * cycle.
   */
  private static BitSet findLast(BitSet indexes, List<BitSet> predecessors) {
    var last = (BitSet) indexes.clone();
    indexes.stream().forEach(index -> last.andNot(predecessors.get(index)));
    return last.isEmpty() ? (BitSet) indexes.clone() : last;
  }

  /**
   * Returns, for up to {@code maxCount} events that may be the group's last, the orders that end
   * with it: after its predecessors, and with the originals first.
   */
  static List<List<RowEvent>> listOrders(List<RowEvent> group, int maxCount) {
    if (group.size() == 1) {
      return List.of(group);
    }
    List<BitSet> predecessors = findPredecessors(group);
    var all = new BitSet();
    all.set(0, group.size());
    var orders = new LinkedHashSet<List<Integer>>();
    findLast(all, predecessors).stream()
        .limit(maxCount)
        .forEach(last -> {
          Comparator<Integer> order =
              Comparator.<Integer, Boolean>comparing(index -> index == last)
                  .thenComparing(index -> predecessors.get(last).get(index))
                  .thenComparingInt(index -> predecessors.get(index).cardinality());
          Comparator<Integer> originalsFirst =
              Comparator.comparing(index ->
                  index == last
                      || !group.get(index).isOriginal()
                      || !predecessors.get(index).isEmpty());
          orders.add(all.stream().boxed().sorted(order).toList());
          orders.add(all.stream().boxed().sorted(originalsFirst.thenComparing(order)).toList());
        });
    return orders.stream().map(order -> Lists.transform(order, group::get)).toList();
  }

  /**
   * A seed has no sending time. Within its second, it precedes only the row that it may have been
   * read from.
   */
  private static boolean precedes(RowEvent first, RowEvent second) {
    if (first.getDetails().getSynthetic()
        && first.getDetails().getReadingKey().isEmpty()
        && !second.getDetails().getSynthetic()
        && first.key().second() == second.key().second()) {
      return first.getAction() != RecordEvent.Action.SEED || mayHaveSameInput(first, second);
    }
    return first.key().precedes(second.key());
  }

  /** Earlier releases read no end from an order's duration or completion. */
  private static boolean mayHaveSameInput(RowEvent seed, RowEvent row) {
    return isOpen(seed) == isOpen(row)
        || (isOpen(seed)
            && row.hasContent()
            && row.getDetails().getKind() == RecordEvent.Kind.ORDER);
  }

  private static boolean isOpen(RowEvent event) {
    return event.hasContent() && !event.fact().hasValidTo();
  }
}
