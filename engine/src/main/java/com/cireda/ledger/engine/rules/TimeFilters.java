package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Fact;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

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
        fact -> list.context().isUnexpired(FactTime.ofStart(fact).plus(window));
    if (list.context().hasNonExpiringFacts() || list.context().getDateSearch() != null) {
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

  /** Keeps the facts whose period includes an instant of the last {@code days} days. */
  static FactList selectOverlapping(FactList list, long days) {
    long window = convertDaysToMicros(days);
    EvaluationContext context = list.context();
    return list.filter(fact ->
        isOngoing(fact, context)
            || (hasStatedEnd(fact) && context.isUnexpired(FactTime.ofEnd(fact).plus(window)))
            || context.isUnexpired(FactTime.ofStart(fact).plus(window)));
  }

  /** Removes the periods without an end that started at least {@code days} days ago. */
  static FactList removeOpenOlderThan(FactList list, long days) {
    long maxAge = convertDaysToMicros(days);
    return list.filter(fact ->
        !isOngoing(fact, list.context())
            || list.context().isUnexpired(FactTime.ofStart(fact).plus(maxAge)));
  }

  /**
   * Importers up to 0.4.0 ended a resolved FHIR Condition at its last update, without {@code
   * unknownEnd}. Its revision is four times that time in milliseconds, plus its status.
   */
  private static boolean hasStatedEnd(IndexedFact indexed) {
    Fact fact = indexed.fact();
    boolean endsAtLastUpdate =
        fact.getRevision() / 4 == TimeUnit.MICROSECONDS.toMillis(fact.getValidTo())
            && fact.getRecordId().contains("Condition/");
    return fact.hasValidTo() && !endsAtLastUpdate && !indexed.hasQualifier("unknownEnd");
  }

  private static boolean isOngoing(IndexedFact fact, EvaluationContext context) {
    return isOngoing(fact) && !EncounterDiagnoses.isEvent(fact.fact(), context.getEngineVersion());
  }

  /** Without an end, a state continues, whereas a visit, service or measurement is an instant. */
  static boolean isOngoing(IndexedFact fact) {
    return !fact.fact().hasValidTo()
        && switch (fact.fact().getType()) {
          case CONDITION, ALLERGY, MEDICATION_ORDER, MEDICATION_STATEMENT -> true;
          default -> fact.hasQualifier("ongoing");
        };
  }

  static FactList selectActive(FactList list) {
    return list.filter(fact -> list.context().isUnexpired(FactTime.ofEnd(fact)));
  }

  static FactList selectLatest(FactList list) {
    var facts = list.facts();
    if (facts.isEmpty()) {
      return list;
    }
    recordPosition(list, facts.getLast());
    return selectStartingFrom(list, facts.getLast());
  }

  private static FactList selectStartingFrom(FactList list, IndexedFact first) {
    long time = first.start();
    recordOrder(
        list,
        fact -> FactTime.ofStart(fact).shiftTo(getLastStart(fact, first)),
        FactTime.ofStart(first));
    return !list.context().isEnabled(EngineFeature.DATE_ONLY_ORDER)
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
    FactList preceding = list.filterByStart(time - window, time);
    if (!list.context().isEnabled(EngineFeature.DATE_ONLY_ORDER)) {
      return preceding.addDependencyOn(reference);
    }
    preceding = preceding.filter(fact -> !hasEqualDate(fact, reference.facts().getLast()));
    var latestByPrecision = new HashMap<Boolean, IndexedFact>();
    FactList latestFacts = selectLatest(reference);
    latestFacts.facts().forEach(fact -> latestByPrecision.put(fact.hasDateOnlyStart(), fact));
    for (IndexedFact latest : latestByPrecision.values()) {
      recordPosition(latestFacts, latest);
      recordWindow(list, latest, window);
    }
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
    recordPosition(reference, reference.facts().getFirst());
    return selectStartingFrom(list, reference.facts().getFirst()).addDependencyOn(reference);
  }

  static FactList selectLastEndedWithin(FactList list, long days) {
    long window = convertDaysToMicros(days);
    boolean readsQualifiers = list.context().isEnabled(EngineFeature.ENCOUNTER_QUALIFIERS);
    FactList ended =
        list.filter(fact ->
            !(readsQualifiers && (fact.hasQualifier("died") || fact.hasQualifier("notDischarged")))
                && !list.context().isBefore(getEarliestEnd(fact)));
    long lastEnd = findLastEnd(ended);
    recordOrderToLastEnd(ended, TimeFilters::getEarliestEnd, ended);
    return ended.filter(fact ->
        fact.getFirstInstantOfEnd() >= lastEnd
            && list.context().isUnexpired(getEarliestEnd(fact).plus(window)));
  }

  static FactList selectAfterEndOf(FactList list, FactList reference) {
    if (reference.isEmpty()) {
      return reference.addDependencyOn(reference);
    }
    long lastEnd = findLastEnd(reference);
    recordOrderToLastEnd(
        list, fact -> FactTime.ofStart(fact).shiftTo(fact.getLastInstantOfStart()), reference);
    // A candidate may end later than all of these facts start.
    return list.filter(
            fact -> reference.candidates().isEmpty() && fact.getLastInstantOfStart() >= lastEnd)
        .addDependencyOn(reference);
  }

  private static FactTime getEarliestEnd(IndexedFact fact) {
    return FactTime.ofEnd(fact).shiftTo(fact.getFirstInstantOfEnd());
  }

  /** Reports for the time of each fact and candidate whether it precedes {@code pivot}. */
  private static void recordOrder(
      FactList list, Function<IndexedFact, FactTime> getTime, FactTime pivot) {
    DateSearch search = list.context().getDateSearch();
    if (search != null) {
      search.recordOrder(
          Stream.concat(list.facts().stream(), list.candidates().stream().map(Candidate::fact))
              .map(getTime),
          pivot);
    }
  }

  /** Reports which facts of {@code list} are sorted before its fact {@code pivot}. */
  private static void recordPosition(FactList list, IndexedFact pivot) {
    DateSearch search = list.context().getDateSearch();
    if (search != null) {
      search.recordOrder(
          list.facts().stream()
              .map(fact ->
                  FactTime.ofStart(fact).plus(fact.arrivalOrder() < pivot.arrivalOrder() ? -1 : 0)),
          FactTime.ofStart(pivot));
    }
  }

  /** Reports the comparisons of {@link #selectHoursBefore} with one {@code latest} reference. */
  private static void recordWindow(FactList list, IndexedFact latest, long window) {
    if (list.context().getDateSearch() == null) {
      return;
    }
    for (ToLongFunction<IndexedFact> getEdge :
        List.<ToLongFunction<IndexedFact>>of(
            IndexedFact::getEarliestStart,
            fact -> fact.start() + window,
            fact -> fact.getEarliestStart() - (getLastStart(latest, fact) - latest.start()),
            fact -> getLastStart(fact, latest) + window)) {
      recordOrder(
          list,
          fact -> FactTime.ofStart(fact).shiftTo(getEdge.applyAsLong(fact)),
          FactTime.ofStart(latest));
    }
  }

  private static void recordOrderToLastEnd(
      FactList list, Function<IndexedFact, FactTime> getTime, FactList reference) {
    DateSearch search = list.context().getDateSearch();
    if (search != null && !reference.isEmpty()) {
      List<FactTime> ends = reference.facts().stream().map(TimeFilters::getEarliestEnd).toList();
      FactTime lastEnd = Collections.max(ends, Comparator.comparingLong(FactTime::toMicros));
      search.recordOrder(ends.stream().map(end -> end.plus(-1)), lastEnd);
      recordOrder(list, getTime, lastEnd);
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
