package com.cireda.ledger.simulator.checker.rules;

import static com.cireda.ledger.simulator.checker.wire.Micros.DAY;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The readings of partially dated fills that give a drug class its highest coverage. Supply is
 * carried forward and the fills of one day count once, so they take the first free days from the
 * series' origin on. The fills of a single day have no gap either.
 */
final class PackedFills {
  private PackedFills() {}

  /** Streams a reading for each possible origin of the fills of {@code drugClass}. */
  static Stream<Chart> streamReadings(Chart chart, ValueSet drugClass, List<Fact> movable) {
    List<Fact> fills = Terms.filterFacts(chart.getFacts(drugClass), Fact::isDispense);
    List<Fact> moved =
        fills.stream()
            .filter(movable::contains)
            .sorted(Comparator.comparingLong(chart::getLatestStart))
            .toList();
    if (moved.isEmpty()) {
      return Stream.of(chart);
    }
    List<Fact> exact = Terms.subtractFacts(fills, moved);
    Stream<Chart> singleDayReadings =
        exact.stream().map(fill -> gatherFills(chart, moved, fill.validFrom()));
    Stream<Chart> packedReadings =
        LongStream.concat(
                exact.stream().mapToLong(Fact::validFrom),
                moved.stream()
                    .mapToLong(chart::getLatestStart)
                    .flatMap(
                        last -> LongStream.range(0, moved.size()).map(days -> last - days * DAY)))
            .distinct()
            .mapToObj(origin -> packFills(chart, moved, exact, origin));
    return Stream.concat(packedReadings, singleDayReadings);
  }

  /** Moves those of {@code moved} that can start at {@code start} there. */
  static Chart gatherFills(Chart chart, List<Fact> moved, long start) {
    Chart reading = chart;
    for (Fact fill : moved) {
      if (fill.validFrom() <= start && start <= chart.getLatestStart(fill)) {
        reading = moveFill(reading, fill, start);
      }
    }
    return reading;
  }

  /** A fill that is stated to end at its start has the default supply; this one would have none. */
  private static Chart moveFill(Chart chart, Fact fill, long start) {
    return start == fill.validTo() ? chart : chart.replaceFact(fill, fill.withValidFrom(start));
  }

  private static Chart packFills(Chart chart, List<Fact> moved, List<Fact> exact, long origin) {
    Set<Long> usedDays =
        exact.stream()
            .map(fill -> Math.floorDiv(fill.validFrom(), DAY))
            .collect(Collectors.toCollection(HashSet::new));
    Chart reading = chart;
    for (Fact fill : moved) {
      long last = chart.getLatestStart(fill);
      // One that must precede the origin may be too old to count.
      long start = last < origin ? fill.validFrom() : Math.max(origin, fill.validFrom());
      while (!usedDays.add(Math.floorDiv(start, DAY)) && start < last) {
        start = Math.min(last, (Math.floorDiv(start, DAY) + 1) * DAY);
      }
      reading = moveFill(reading, fill, start);
    }
    return reading;
  }
}
