package com.cireda.ledger.core.rules;

import static com.cireda.ledger.core.rules.TimeFilters.DAY_MICROS;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Readings of recent partial dates between their bounds. A stay that ended "this year" is neither
 * over at one bound nor recent at the other, but can be both.
 *
 * <p>The instants do not depend on the system time, so each reading schedules its own next change.
 */
final class InteriorDates {
  private static final long RECENT_MICROS = 730 * DAY_MICROS;
  private static final long STEP_MICROS = 7 * DAY_MICROS;
  private static final int MAX_NEIGHBOR_COUNT = 24;

  private InteriorDates() {}

  /** Returns the time from which only the bounds of the partial dates of {@code fact} are tried. */
  static long getExpiryTime(IndexedFact fact) {
    return RECENT_MICROS
        + (DateBound.isImprecise(fact.fact().getValidToDate())
            ? fact.end()
            : fact.toNarrowest().start());
  }

  /**
   * Moves each partial date of {@code fact} to every seventh day, and beside each of {@code
   * otherTimes}, with all other dates at one bound.
   */
  static Stream<DateReading> streamReadings(IndexedFact fact, List<Long> otherTimes) {
    IndexedFact narrow = fact.toNarrowest();
    return Stream.concat(
            streamInstants(fact.start(), narrow.start(), otherTimes)
                .mapToObj(start -> fact.withPeriod(start, fact.end())),
            streamInstants(narrow.end(), fact.end(), otherTimes)
                .mapToObj(end -> fact.withPeriod(fact.start(), end)))
        .filter(moved -> moved.start() < moved.end())
        .flatMap(moved ->
            Stream.of(DateBound.values()).map(bound -> new DateReading(bound, null, moved)));
  }

  private static LongStream streamInstants(long first, long last, List<Long> otherTimes) {
    if (first >= last) {
      return LongStream.empty();
    }
    return LongStream.concat(
            LongStream.iterate(
                first + STEP_MICROS, time -> time < last, time -> time + STEP_MICROS),
            otherTimes.stream()
                .flatMapToLong(time -> LongStream.of(time + DAY_MICROS, time, time - DAY_MICROS))
                .filter(time -> time > first && time < last)
                .limit(MAX_NEIGHBOR_COUNT))
        .distinct();
  }
}
