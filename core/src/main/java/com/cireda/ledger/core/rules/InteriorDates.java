package com.cireda.ledger.core.rules;

import static com.cireda.ledger.core.rules.TimeFilters.DAY_MICROS;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Searches the readings of recent partial dates between their bounds. A stay that ended "this year"
 * is neither over at one bound nor recent at the other, but can be both.
 *
 * <p>An outcome changes only where a date crosses the edge of a window, which the evaluations
 * themselves report. Each date is first moved alone, and then all are moved together.
 */
final class InteriorDates {
  private static final long RECENT_MICROS = 730 * DAY_MICROS;
  private static final long STEP_MICROS = 7 * DAY_MICROS;
  private static final int MAX_EDGES_PER_DISTANCE = 24;
  private static final int MAX_COMBINATION_COUNT = 4096;

  /** Bounds the combinations times the number of other times, with which an evaluation grows. */
  private static final int MAX_COMBINATION_COST = 1 << 20;

  private static final class PartialDate {
    final IndexedFact fact;
    final boolean isEnd;
    final long first;
    final long last;

    /** A few microseconds, which distinguish this date's deadlines from those of other facts. */
    final long margin;

    /** The durations after this date at which a deadline was tested. */
    final Set<Long> clockWindows = new TreeSet<>(Set.of(0L));

    long instant;

    PartialDate(IndexedFact fact, boolean isEnd, long first, long last, int index) {
      this.fact = fact;
      this.isEnd = isEnd;
      this.first = first;
      this.last = last;
      margin = 2 * LongMath.pow(3, index);
    }
  }

  private final List<PartialDate> dates = new ArrayList<>();
  private final List<Long> otherTimes;
  private final Set<Long> otherTimesOfDay = new HashSet<>();
  private final long now;

  /** The distances between two facts at which a comparison changes. */
  private final Set<Long> distances = new TreeSet<>(Set.of(0L));

  private final Set<Long> referenceTimes = new TreeSet<>();
  private List<PartialDate> movedDates = List.of();
  private int remainingCombinationCount;

  /** {@code otherTimes} are the starts and ends of the rule's facts, last arrival first. */
  InteriorDates(List<IndexedFact> facts, List<Long> otherTimes, long now) {
    this.now = now;
    otherTimes.forEach(time -> otherTimesOfDay.add(Math.floorMod(time, DAY_MICROS)));
    this.otherTimes = otherTimes;
    for (IndexedFact fact : facts) {
      IndexedFact narrow = fact.toNarrowest();
      dates.add(new PartialDate(fact, false, fact.start(), narrow.start(), dates.size()));
      dates.add(new PartialDate(fact, true, narrow.end(), fact.end(), dates.size()));
    }
    dates.removeIf(date -> date.first >= date.last - date.margin);
    remainingCombinationCount =
        Math.min(MAX_COMBINATION_COUNT, MAX_COMBINATION_COST / otherTimes.size());
  }

  /** Returns the time from which only the bounds of the partial dates of {@code fact} are tried. */
  static long getExpiryTime(IndexedFact fact) {
    return RECENT_MICROS
        + (DateBound.isImprecise(fact.fact().getValidToDate())
            ? fact.end()
            : fact.toNarrowest().start());
  }

  /** Returns false if a reading fails {@code test}, or if there are too many to try. */
  boolean testAllReadings(Predicate<DateReading> test) {
    for (PartialDate date : dates) {
      movedDates = List.of(date);
      if (!testReadingsFrom(0, test)) {
        return false;
      }
    }
    movedDates = dates;
    return dates.size() < 2
        || testReadingsFrom(0, reading -> --remainingCombinationCount >= 0 && test.test(reading));
  }

  /** Clock windows are whole days, so the time of day of {@code deadline} identifies its date. */
  void recordDeadline(long deadline) {
    for (PartialDate date : movedDates) {
      if ((deadline - date.instant) % DAY_MICROS == 0
          && !otherTimesOfDay.contains(Math.floorMod(deadline, DAY_MICROS))) {
        date.clockWindows.add(deadline - date.instant);
      }
    }
  }

  /**
   * Records a comparison with the instant {@code micros} before {@code reference}'s {@code time}.
   */
  void recordComparison(IndexedFact reference, long time, long micros) {
    if (dates.stream().noneMatch(date -> date.fact.arrivalOrder() == reference.arrivalOrder())) {
      referenceTimes.add(time);
    }
    distances.addAll(List.of(micros, -micros));
  }

  /** Varies the moved dates from {@code index} on, until no evaluation reports another window. */
  private boolean testReadingsFrom(int index, Predicate<DateReading> test) {
    if (index == movedDates.size()) {
      return test.test(new DateReading(DateBound.WIDEST, null, this))
          && test.test(new DateReading(DateBound.NARROWEST, null, this));
    }
    PartialDate date = movedDates.get(index);
    var tried = new HashSet<Long>();
    for (int triedCount = -1; triedCount < tried.size(); ) {
      triedCount = tried.size();
      for (long instant : listInstants(index)) {
        date.instant = instant;
        if (tried.add(instant) && !testReadingsFrom(index + 1, test)) {
          return false;
        }
      }
    }
    return true;
  }

  private long[] listInstants(int index) {
    PartialDate date = movedDates.get(index);
    long origin = date.first + date.margin;
    LongStream.Builder instants = LongStream.builder().add(date.last - date.margin).add(origin);
    // Whole days from the origin, so that an instant stays valid until its own next deadline.
    long today = now - Math.floorMod(now - origin, DAY_MICROS);
    date.clockWindows.forEach(window -> instants.add(today - window));
    LongStream references = movedDates.stream().limit(index).mapToLong(other -> other.instant);
    boolean isAlone = movedDates.size() == 1;
    if (isAlone) {
      // Coverage has no window, and a date-only fact spans a day.
      LongStream.iterate(date.first, time -> time < date.last, time -> time + STEP_MICROS)
          .forEach(instants);
      references =
          otherTimes.stream()
              .flatMapToLong(time -> LongStream.of(time + DAY_MICROS, time, time - DAY_MICROS));
    }
    LongStream.concat(referenceTimes.stream().mapToLong(Long::longValue), references)
        .flatMap(time -> distances.stream().mapToLong(distance -> time + distance))
        .filter(edge -> edge > date.first && edge < date.last)
        .limit((long) MAX_EDGES_PER_DISTANCE * distances.size())
        .forEach(edge -> {
          instants.add(edge - date.margin).add(edge + date.margin);
          if (isAlone) {
            instants.add(edge);
          }
        });
    return instants.build().filter(time -> time > date.first && time < date.last).toArray();
  }

  /** Returns {@code facts} with the current instants of the moved dates. */
  List<IndexedFact> moveFacts(List<IndexedFact> facts) {
    var movedFacts = new HashMap<Long, IndexedFact>();
    for (PartialDate date : movedDates) {
      IndexedFact fact = movedFacts.getOrDefault(date.fact.arrivalOrder(), date.fact);
      movedFacts.put(
          fact.arrivalOrder(),
          date.isEnd
              ? fact.withPeriod(fact.start(), date.instant)
              : fact.withPeriod(date.instant, fact.end()));
    }
    movedFacts.values().removeIf(fact -> fact.start() >= fact.end());
    return facts.stream().noneMatch(fact -> movedFacts.containsKey(fact.arrivalOrder()))
        ? facts
        : facts.stream()
            .map(fact -> movedFacts.getOrDefault(fact.arrivalOrder(), fact))
            .sorted()
            .toList();
  }
}
