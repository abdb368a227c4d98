package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.DifferenceBounds.ZERO;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Enumerates the readings of partial dates that one rule can distinguish. Each evaluation runs on
 * one reading and reports the comparisons that it makes. All readings that decide those alike have
 * its outcome. Each comparison that could have the other result adds a region of further readings,
 * so a date that decides nothing adds no evaluation.
 *
 * <p>The system time is a variable too, which gives the time at which a region appears or ends.
 */
final class DateSearch {
  static final int MAX_VARIABLE_COUNT = 32;
  private static final int MAX_REGION_COUNT = 1024;
  private static final int MAX_COMPARISON_COUNT = 1 << 22;

  private static final int NOW = 1;
  private static final int FIRST_DATE_VARIABLE = 2;

  /** Later than any deadline, and small enough for sums of three bounds. */
  private static final long MAX_TIME = Long.MAX_VALUE / 8;

  /** The inclusive bounds of an instant. */
  record Range(long first, long last) {}

  /** A start or an end. It becomes a variable once its range does not decide a comparison. */
  private static final class PartialDate {
    final long first;
    final long last;
    final long widest;
    long instant;
    int variable = ZERO;

    PartialDate(long widest, long narrowest) {
      this.widest = widest;
      first = Math.min(widest, narrowest);
      last = Math.max(widest, narrowest);
      instant = widest;
    }
  }

  private record Period(PartialDate start, PartialDate end) {}

  /** The instant {@code offset} after {@code date}. */
  private record Term(PartialDate date, long offset) {
    long getFirst() {
      return date.first + offset;
    }

    long getLast() {
      return date.last + offset;
    }

    long getValue() {
      return date.instant + offset;
    }

    boolean mayCross(Term other) {
      return getFirst() < other.getLast() && getLast() >= other.getFirst();
    }
  }

  private final PartialDate epoch = new PartialDate(0, 0);
  private final Term now;
  private final Map<Long, Period> periodsByArrivalOrder = new HashMap<>();
  private final List<PartialDate> variables = new ArrayList<>();
  private final Queue<DifferenceBounds> pendingRegions = new ArrayDeque<>();

  /** The readings that have decided each of this evaluation's comparisons like the current one. */
  private DifferenceBounds region;

  private int regionCount = 1;
  private int comparisonCount;
  private boolean isOverLimit;
  private long nextChangeAt = Long.MAX_VALUE;

  /** Starts at the reading {@link DateBound#WIDEST}. */
  DateSearch(long systemTime) {
    now = new Term(new PartialDate(systemTime, MAX_TIME), 0);
    now.date.variable = NOW;
    region = DifferenceBounds.EMPTY.withVariable(systemTime, MAX_TIME);
  }

  /** Ends an evaluation. Returns false if no reading remains, or if {@link #isOverLimit}. */
  boolean selectNextReading() {
    if (isOverLimit || pendingRegions.isEmpty()) {
      return false;
    }
    nextChangeAt = getNextChangeAt();
    region = pendingRegions.remove();
    // The minimums of a closed matrix are a solution.
    for (PartialDate date : variables) {
      date.instant =
          date.variable < region.getVariableCount()
              ? region.getMinimum(date.variable)
              : date.widest;
    }
    return true;
  }

  /** Whether readings were left out because there are too many. */
  boolean isOverLimit() {
    return isOverLimit;
  }

  /** Returns the earliest time at which an evaluated region ends or another appears. */
  long getNextChangeAt() {
    long lastTime = region.getMaximum(NOW);
    return lastTime == MAX_TIME ? nextChangeAt : Math.min(nextChangeAt, lastTime + 1);
  }

  /** Records the comparison of the system time with {@code deadline}. */
  void recordDeadline(FactTime deadline) {
    Term term = resolveTime(deadline);
    if (now.getValue() < term.getFirst()) {
      nextChangeAt = Math.min(nextChangeAt, term.getFirst());
    } else if (now.mayCross(term)) {
      splitRegion(now, term);
    }
  }

  /** Records for each of {@code times} whether it precedes {@code pivot}. */
  void recordOrder(Stream<FactTime> times, FactTime pivot) {
    Term right = resolveTime(pivot);
    // The nearest time implies the order of the exact ones behind it.
    times
        .map(this::resolveTime)
        .filter(left -> left.mayCross(right))
        .sorted(Comparator.comparingLong(left -> Math.abs(left.getValue() - right.getValue())))
        .forEachOrdered(left -> splitRegion(left, right));
  }

  /** Returns the bounds of {@code time} in the current region. */
  Range getRange(FactTime time) {
    Term term = resolveTime(time);
    int variable = term.date.variable;
    return variable == ZERO || variable >= region.getVariableCount()
        ? new Range(term.getFirst(), term.getLast())
        : new Range(
            region.getMinimum(variable) + term.offset, region.getMaximum(variable) + term.offset);
  }

  /** Returns {@code facts}, which have their widest periods, in the current reading. */
  List<IndexedFact> moveFacts(List<IndexedFact> facts) {
    if (variables.stream().allMatch(date -> date.instant == date.widest)) {
      return facts;
    }
    countComparisons(facts.size());
    return facts.stream()
        .map(fact -> {
          Period period = periodsByArrivalOrder.get(fact.arrivalOrder());
          return period == null ? fact : fact.withPeriod(period.start.instant, period.end.instant);
        })
        .sorted()
        .toList();
  }

  private void countComparisons(int count) {
    comparisonCount += count;
    isOverLimit |= comparisonCount > MAX_COMPARISON_COUNT;
  }

  private Term resolveTime(FactTime time) {
    countComparisons(1);
    IndexedFact fact = time.fact();
    // A stop is its drug's fact with a period that starts at the drug's end.
    boolean isStop = fact.end() == Long.MAX_VALUE && fact.fact().hasValidTo();
    if (!fact.hasImpreciseDate() || (isStop && time.isEnd())) {
      return new Term(epoch, time.toMicros());
    }
    Period period =
        periodsByArrivalOrder.computeIfAbsent(fact.arrivalOrder(), _ -> createPeriod(fact));
    PartialDate date = time.isEnd() || isStop ? period.end : period.start;
    return date.first == date.last
        ? new Term(epoch, time.toMicros())
        : new Term(date, time.toMicros() - date.instant);
  }

  private static Period createPeriod(IndexedFact fact) {
    var widest = IndexedFact.of(fact.fact(), 0, DateBound.WIDEST, fact.classification());
    IndexedFact narrowest = fact.toNarrowest();
    return new Period(
        new PartialDate(widest.start(), narrowest.start()),
        new PartialDate(widest.end(), narrowest.end()));
  }

  /** Keeps the readings that decide {@code left < right} like the current one; queues the rest. */
  private void splitRegion(Term left, Term right) {
    if (left.getValue() < right.getValue()) {
      requireAtMost(left.date, right.date, right.offset - left.offset - 1);
    } else {
      requireAtMost(right.date, left.date, left.offset - right.offset);
    }
  }

  private void requireAtMost(PartialDate leftDate, PartialDate rightDate, long maxDifference) {
    if (isOverLimit) {
      return;
    }
    int left = addVariable(leftDate);
    int right = addVariable(rightDate);
    if (region.getMaxDifference(left, right) <= maxDifference) {
      return;
    }
    DifferenceBounds remainder = region.withNegatedConstraint(left, right, maxDifference);
    if (remainder.getMinimum(NOW) > now.getValue()) {
      nextChangeAt = Math.min(nextChangeAt, remainder.getMinimum(NOW));
    } else {
      pendingRegions.add(remainder);
      isOverLimit |= ++regionCount > MAX_REGION_COUNT;
    }
    region = region.withConstraint(left, right, maxDifference);
  }

  /** Returns the index of {@code date} in the current region, to which it is added if missing. */
  private int addVariable(PartialDate date) {
    if (date.variable == ZERO && date.first < date.last) {
      date.variable = FIRST_DATE_VARIABLE + variables.size();
      variables.add(date);
      isOverLimit |= variables.size() > MAX_VARIABLE_COUNT;
    }
    while (region.getVariableCount() <= date.variable) {
      PartialDate added = variables.get(region.getVariableCount() - FIRST_DATE_VARIABLE);
      region = region.withVariable(added.first, added.last);
    }
    return date.variable;
  }
}
