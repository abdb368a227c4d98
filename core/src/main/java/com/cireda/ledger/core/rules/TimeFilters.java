package com.cireda.ledger.core.rules;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Filters by valid time. Each one that reads the clock schedules the next change of its result. */
final class TimeFilters {
  /** Keeps sums of times and durations far from overflow. */
  static final long MAX_DAYS = 100_000;

  static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

  private TimeFilters() {}

  static long convertDaysToMicros(long days) {
    return convertHoursToMicros(Math.multiplyExact(days, 24));
  }

  private static long convertHoursToMicros(long hours) {
    if (hours < 0 || hours > MAX_DAYS * 24) {
      throw new IllegalArgumentException("duration is outside 0 to " + MAX_DAYS + " days");
    }
    return TimeUnit.HOURS.toMicros(hours);
  }

  static FactList selectWithin(FactList list, long days) {
    long window = convertDaysToMicros(days);
    Predicate<IndexedFact> isRecent =
        fact -> list.context().isUnexpired(fact, fact.start() + window);
    if (list.context().hasNonExpiringFacts() || list.context().getInteriorDates() != null) {
      return list.filter(isRecent);
    }
    FactList recent =
        list.filterCandidates(isRecent)
            .filterByStart(list.context().getNow() - window + 1, Long.MAX_VALUE);
    if (!recent.isEmpty()) {
      // The oldest fact is the first to leave the window.
      var _ = isRecent.test(recent.facts().getFirst());
    }
    return recent;
  }

  static FactList selectActive(FactList list) {
    return list.filter(fact -> list.context().isUnexpired(fact, fact.end()));
  }

  static FactList selectLatest(FactList list) {
    var facts = list.facts();
    if (facts.isEmpty()) {
      return list;
    }
    return selectStartingFrom(list, facts.getLast());
  }

  private static FactList selectStartingFrom(FactList list, IndexedFact first) {
    long time = first.start();
    recordComparison(list, first, time, 0);
    return list.context().getEngineVersion() < 3
        ? list.filterByStart(time, Long.MAX_VALUE)
        : list.filterByStart(time - DAY_MICROS, Long.MAX_VALUE)
            .filter(fact -> getLastStart(fact, first) >= time);
  }

  static FactList selectHoursBefore(FactList list, FactList reference, long hours) {
    long window = convertHoursToMicros(hours);
    if (reference.isEmpty()) {
      return reference.addDependencyOn(reference);
    }
    long time = reference.facts().getLast().start();
    recordComparison(list, reference.facts().getLast(), time, window);
    FactList preceding = list.filterByStart(time - window, time);
    if (list.context().getEngineVersion() < 3) {
      return preceding.addDependencyOn(reference);
    }
    preceding = preceding.filter(fact -> !hasEqualDate(fact, reference.facts().getLast()));
    var latestByPrecision = new HashMap<Boolean, IndexedFact>();
    selectLatest(reference)
        .facts()
        .forEach(fact -> latestByPrecision.put(fact.hasDateOnlyStart(), fact));
    FactList possible =
        list.filterByStart(time - window - 2 * DAY_MICROS, time + DAY_MICROS)
            .filter(fact ->
                latestByPrecision.values().stream()
                    .anyMatch(latest -> mayPrecede(fact, latest, window)));
    return preceding
        .withCandidates(possible.candidates())
        .addCandidates(
            possible.except(preceding).facts().stream().map(IndexedFact::toCandidate).toList())
        .addDependencyOn(reference);
  }

  private static boolean mayPrecede(IndexedFact earlier, IndexedFact later, long window) {
    return earlier.getEarliestStart() < getLastStart(later, earlier)
        && getLastStart(earlier, later) >= later.start() - window;
  }

  /**
   * Beside a time, a date may mean any instant of its day. Equal dates are simultaneous, whatever
   * their time zones. A local time of an hour that occurs twice may mean either occurrence.
   */
  private static long getLastStart(IndexedFact fact, IndexedFact other) {
    if (fact.hasQualifier("repeatedHour") && fact.arrivalOrder() != other.arrivalOrder()) {
      return fact.start() + TimeUnit.HOURS.toMicros(1);
    }
    if (!other.hasDateOnlyStart()) {
      return fact.getLastInstantOfStart();
    }
    return hasEqualDate(fact, other) ? other.start() : fact.start();
  }

  private static boolean hasEqualDate(IndexedFact fact, IndexedFact other) {
    return fact.hasDateOnlyStart()
        && fact.fact().getValidFromDate().equals(other.fact().getValidFromDate());
  }

  static FactList selectSince(FactList list, FactList reference) {
    if (reference.isEmpty()) {
      return reference.addDependencyOn(reference);
    }
    return selectStartingFrom(list, reference.facts().getFirst()).addDependencyOn(reference);
  }

  static FactList selectLastEndedWithin(FactList list, long days) {
    long window = convertDaysToMicros(days);
    boolean readsQualifiers = list.context().getEngineVersion() >= 4;
    FactList ended =
        list.filter(fact ->
            !(readsQualifiers && (fact.hasQualifier("died") || fact.hasQualifier("notDischarged")))
                && !list.context().isBefore(fact.getFirstInstantOfEnd()));
    long lastEnd = findLastEnd(ended);
    return ended.filter(fact ->
        fact.getFirstInstantOfEnd() >= lastEnd
            && list.context().isUnexpired(fact, fact.getFirstInstantOfEnd() + window));
  }

  static FactList selectAfterEndOf(FactList list, FactList reference) {
    if (reference.isEmpty()) {
      return reference.addDependencyOn(reference);
    }
    long lastEnd = findLastEnd(reference);
    recordComparison(
        list,
        Collections.max(
            reference.facts(), Comparator.comparingLong(IndexedFact::getFirstInstantOfEnd)),
        lastEnd,
        0);
    // A candidate may end later than all of these facts start.
    return list.filter(
            fact -> reference.candidates().isEmpty() && fact.getLastInstantOfStart() >= lastEnd)
        .addDependencyOn(reference);
  }

  private static void recordComparison(
      FactList list, IndexedFact reference, long time, long window) {
    InteriorDates interior = list.context().getInteriorDates();
    if (interior != null) {
      interior.recordComparison(reference, time, window);
    }
  }

  private static long findLastEnd(FactList list) {
    long lastEnd = Long.MIN_VALUE;
    for (IndexedFact fact : list.facts()) {
      lastEnd = Math.max(lastEnd, fact.getFirstInstantOfEnd());
    }
    return lastEnd;
  }
}
