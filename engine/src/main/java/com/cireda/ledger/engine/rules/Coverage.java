package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.TimeFilters.DAY_MICROS;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.UnknownRecords.Item.Reason;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The proportion of time that a series of fills covers, with early refills carried forward. */
final class Coverage {
  /** A supply of {@code supplyMicros} that starts from {@code first} through {@code last}. */
  private record Fill(long first, long last, long supplyMicros) {
    boolean isExact() {
      return first == last;
    }

    Fill withStart(long start) {
      return new Fill(start, start, supplyMicros);
    }

    boolean mayShareDay(Fill other) {
      return truncateToDay(first) <= other.last && truncateToDay(other.first) <= last;
    }
  }

  /** A fill and, if its supply lasts until its fact's end, the bounds of that end. */
  private record Dispense(Fill fill, DateSearch.@Nullable Range end) {
    Fill toFill(boolean hasLongestSupply) {
      if (end == null) {
        return fill;
      }
      long supply = hasLongestSupply ? end.last() - fill.first : end.first() - fill.last;
      return new Fill(fill.first, fill.last, clampSupply(supply));
    }

    Dispense withStarts(long first, long last) {
      return new Dispense(new Fill(first, last, fill.supplyMicros), end);
    }
  }

  private static final int MAX_BISECTED_FILL_COUNT = 4;
  private static final int MAX_BISECTION_COUNT = 256;

  private static final Comparator<Fill> START_ORDER = Comparator.comparingLong(Fill::first);

  private Coverage() {}

  /** Returns a {@link Boolean} or one of {@link Truth}'s unknowns. */
  static Object isBelow(FactList list, long percent) {
    if (percent < 1 || percent > 99) {
      throw new IllegalArgumentException("percent is outside 1 to 99: " + percent);
    }
    EvaluationContext context = list.context();
    List<Candidate> candidates = list.candidates();
    // Another fill can close a gap or open one, unless it would be the only fill.
    if (!candidates.isEmpty()
        && (list.facts().size() + candidates.size() > 1 || candidates.getFirst().isWildcard())) {
      return context.createUnknown(candidates);
    }
    Object singleDayResult = list.withFacts(List.of()).withCandidates(List.of()).exists();
    if (list.facts().size() < 2) {
      return singleDayResult;
    }
    Object result = compareCoverage(list, percent, singleDayResult, /* isLongest= */ false);
    List<IndexedFact> unknown =
        FactList.selectItems(list.facts(), fill -> Supplies.isUnknown(fill, context));
    return unknown.isEmpty()
            || result.equals(false)
            || result.equals(compareCoverage(list, percent, singleDayResult, /* isLongest= */ true))
        ? result
        : context.createUnknown(
            Lists.transform(
                unknown,
                fill -> new Candidate(fill, Reason.UNCONFIRMED_ORDER, Candidate.Mode.FILTERED)));
  }

  /** {@code isLongest} selects the usual supply of the fills that state none. */
  private static Object compareCoverage(
      FactList list, long percent, Object singleDayResult, boolean isLongest) {
    EvaluationContext context = list.context();
    List<Dispense> dispenses = listDispenses(list, isLongest);
    Function<List<Dispense>, Object> comparison =
        items -> compareSupplies(items, percent, singleDayResult, context);
    if (context.isEnabled(EngineFeature.COVERAGE_BISECTION)) {
      return compareByBisection(dispenses, comparison);
    }
    // Earlier engines read each range twice, which counts towards the limit of the DateSearch.
    var _ = listDispenses(list, isLongest);
    return comparison.apply(dispenses);
  }

  /**
   * The bounds of a wide range can disagree although all of its readings agree, so an indeterminate
   * range is divided until two parts disagree or all are certain.
   */
  private static Object compareByBisection(
      List<Dispense> dispenses, Function<List<Dispense>, Object> comparison) {
    Object common = null;
    int bisectionCount = 0;
    var pending = new ArrayDeque<>(List.of(dispenses));
    while (!pending.isEmpty()) {
      List<Dispense> part = pending.remove();
      Object result = comparison.apply(part);
      if (result.equals(Truth.INDETERMINATE)) {
        List<Dispense> partial = FactList.selectItems(part, item -> !item.fill.isExact());
        if (partial.isEmpty()
            || partial.size() > MAX_BISECTED_FILL_COUNT
            || ++bisectionCount > MAX_BISECTION_COUNT) {
          return result;
        }
        Dispense widest =
            Collections.max(
                partial, Comparator.comparingLong(item -> item.fill.last - item.fill.first));
        bisectStart(widest).forEach(half -> pending.add(replaceItem(part, widest, half)));
      } else if (common == null) {
        common = result;
      } else if (!common.equals(result)) {
        return Truth.INDETERMINATE;
      }
    }
    return Objects.requireNonNull(common);
  }

  /** Divides at a midnight if there is one, because the fills of one day count once. */
  private static List<Dispense> bisectStart(Dispense dispense) {
    long first = dispense.fill.first;
    long last = dispense.fill.last;
    long middle = first + Math.ceilDiv(last - first, 2);
    long midnight = Math.max(truncateToDay(middle), truncateToDay(first) + DAY_MICROS);
    long boundary = midnight <= last ? midnight : middle;
    return List.of(dispense.withStarts(first, boundary - 1), dispense.withStarts(boundary, last));
  }

  private static Object compareSupplies(
      List<Dispense> dispenses, long percent, Object singleDayResult, EvaluationContext context) {
    List<Fill> shortest = dispenses.stream().map(item -> item.toFill(false)).toList();
    List<Fill> longest = dispenses.stream().map(item -> item.toFill(true)).toList();
    Object result = compareFills(shortest, percent, singleDayResult, context);
    return longest.equals(shortest)
            || result.equals(compareFills(longest, percent, singleDayResult, context))
        ? result
        : Truth.INDETERMINATE;
  }

  private static Object compareFills(
      List<Fill> fills, long percent, Object singleDayResult, EvaluationContext context) {
    if (!listPartial(fills).isEmpty()) {
      return compareBounds(
          context.isEnabled(EngineFeature.COVERAGE_BISECTION) ? mergeWithinDays(fills) : fills,
          percent,
          singleDayResult,
          context);
    }
    List<Fill> daily = mergeExactByDay(fills);
    return daily.size() == 1 ? singleDayResult : isCoveredBelow(daily, percent, context);
  }

  /** A supply that lasts until its fact's end depends on the fact's partial dates. */
  private static List<Dispense> listDispenses(FactList list, boolean isLongest) {
    DateSearch search = list.context().getDateSearch();
    var dispenses = new ArrayList<Dispense>(list.facts().size());
    List<IndexedFact> dated =
        !list.context().isEnabled(EngineFeature.COVERAGE_BISECTION)
            ? List.of()
            : FactList.selectItems(list.facts(), IndexedFact::hasDateOnlyStart);
    var startsByDate = new HashMap<String, Long>();
    var countedStarts = new TreeMap<Long, Long>();
    for (IndexedFact fact : dated) {
      countedStarts.put(
          fact.start(),
          startsByDate.computeIfAbsent(fact.fact().getValidFromDate(), _ -> fact.start()));
    }
    for (IndexedFact fact : list.facts()) {
      long supply =
          isLongest && Supplies.isUnknown(fact, list.context())
              ? Supplies.LONGEST_USUAL_MICROS
              : fact.getSupplyMicros(list.context().getFormat());
      if (search == null || !fact.hasImpreciseDate()) {
        long start = findCountedStart(fact.start(), countedStarts);
        dispenses.add(new Dispense(new Fill(start, start, supply), null));
        continue;
      }
      DateSearch.Range start = search.getRange(FactTime.ofStart(fact));
      dispenses.add(
          new Dispense(
              new Fill(start.first(), start.last(), clampSupply(supply)),
              fact.isSuppliedUntilEnd(list.context().getFormat())
                  ? search.getRange(FactTime.ofEnd(fact))
                  : null));
    }
    return dispenses;
  }

  private static long clampSupply(long micros) {
    return Math.clamp(micros, 0, TimeFilters.MAX_DAYS * DAY_MICROS);
  }

  /**
   * A local day spans two UTC days, so a fill within the day of a date-only one counts with it.
   *
   * @param countedStarts maps the start of each date to the earliest start of that date in any zone
   */
  private static long findCountedStart(long start, NavigableMap<Long, Long> countedStarts) {
    Map.Entry<Long, Long> day = countedStarts.floorEntry(start);
    return day != null && start < day.getKey() + DAY_MICROS ? day.getValue() : start;
  }

  /**
   * Coverage is no comparison of two times, so {@link DateSearch} cannot split a region by it. The
   * result is certain if the highest and the lowest coverage of the region agree.
   */
  private static Object compareBounds(
      List<Fill> fills, long percent, Object singleDayResult, EvaluationContext context) {
    long latestOrigin = fills.stream().mapToLong(Fill::last).min().orElseThrow();
    long originDay = truncateToDay(latestOrigin);
    long nextDay = originDay + DAY_MICROS;
    if (fills.stream().allMatch(fill -> fill.first >= originDay && fill.last < nextDay)) {
      return singleDayResult;
    }
    List<Fill> highest = mergeExactByDay(fills);
    listPartial(fills)
        .forEach(fill -> highest.add(fill.withStart(Math.max(fill.first, latestOrigin))));
    boolean isBelow = isCoveredBelow(highest, percent, context);
    if ((singleDayResult.equals(isBelow) || fills.stream().anyMatch(fill -> fill.first >= nextDay))
        && listPartial(fills).size() <= DateSearch.MAX_VARIABLE_COUNT
        && streamLowestCoverages(fills, latestOrigin)
            .allMatch(lowest -> isCoveredBelow(lowest, percent, context) == isBelow)) {
      return isBelow;
    }
    // A window's edge narrows the region continuously.
    var _ = context.isBefore(truncateToDay(context.getNow()) + DAY_MICROS);
    return Truth.INDETERMINATE;
  }

  /** The first fill is as early as it can be, alone or on the earliest day of another. */
  private static Stream<List<Fill>> streamLowestCoverages(List<Fill> fills, long latestOrigin) {
    return fills.stream()
        .filter(fill -> fill.first <= latestOrigin)
        .distinct()
        .flatMap(fill ->
            LongStream.concat(
                    LongStream.of(fill.first),
                    fills.stream().mapToLong(other -> truncateToDay(other.first)))
                .filter(origin -> origin >= fill.first && origin <= latestOrigin)
                .distinct()
                .mapToObj(fill::withStart)
                .flatMap(origin -> requireSecondDay(replaceItem(fills, fill, origin), origin)))
        .map(Coverage::postponePartial);
  }

  /** Returns restrictions of {@code fills} in which one is on a later day than {@code origin}. */
  private static Stream<List<Fill>> requireSecondDay(List<Fill> fills, Fill origin) {
    long nextDay = truncateToDay(origin.first) + DAY_MICROS;
    if (fills.stream().anyMatch(fill -> fill.first >= nextDay)) {
      return Stream.of(fills);
    }
    return fills.stream()
        .filter(fill -> fill.last >= nextDay)
        .distinct()
        .map(fill -> replaceItem(fills, fill, new Fill(nextDay, fill.last, fill.supplyMicros)));
  }

  /**
   * Gives each partial date its last instant, and only the supply that no shared day can absorb.
   */
  private static List<Fill> postponePartial(List<Fill> fills) {
    List<Fill> postponed = mergeExactByDay(fills);
    var counted = new ArrayList<>(postponed);
    for (Fill fill :
        listPartial(fills).stream().sorted(Comparator.comparingLong(Fill::last)).toList()) {
      long absorbed =
          counted.stream().filter(fill::mayShareDay).mapToLong(Fill::supplyMicros).max().orElse(0);
      postponed.add(new Fill(fill.last, fill.last, Math.max(0, fill.supplyMicros - absorbed)));
      counted.add(fill);
    }
    return postponed;
  }

  private static <T> List<T> replaceItem(List<T> items, T removed, T added) {
    var replaced = new ArrayList<>(items);
    replaced.set(items.indexOf(removed), added);
    return replaced;
  }

  private static List<Fill> listPartial(List<Fill> fills) {
    return FactList.selectItems(fills, fill -> !fill.isExact());
  }

  /** A pharmacy and a payer both report one fill, so a day's fills count once. */
  private static List<Fill> mergeExactByDay(List<Fill> fills) {
    var exact = new ArrayList<>(FactList.selectItems(fills, Fill::isExact));
    exact.sort(START_ORDER);
    var daily = new ArrayList<Fill>();
    for (Fill fill : exact) {
      Fill day =
          !daily.isEmpty() && daily.getLast().mayShareDay(fill)
              ? daily.removeLast()
              : new Fill(fill.first, fill.first, 0);
      daily.add(new Fill(day.first, day.first, Math.max(day.supplyMicros, fill.supplyMicros)));
    }
    return daily;
  }

  /** Merges the fills whose whole ranges are in one day, which count once in every reading. */
  private static List<Fill> mergeWithinDays(List<Fill> fills) {
    var merged = new ArrayList<Fill>();
    var fillsByDay = new TreeMap<Long, Fill>();
    for (Fill fill : fills) {
      long day = truncateToDay(fill.first);
      if (fill.last >= day + DAY_MICROS) {
        merged.add(fill);
      } else {
        fillsByDay.merge(
            day,
            fill,
            (left, right) ->
                new Fill(
                    Math.min(left.first, right.first),
                    Math.min(left.last, right.last),
                    Math.max(left.supplyMicros, right.supplyMicros)));
      }
    }
    merged.addAll(fillsByDay.values());
    return merged;
  }

  /** Sorts {@code fills}, which must be exact. */
  private static boolean isCoveredBelow(List<Fill> fills, long percent, EvaluationContext context) {
    fills.sort(START_ORDER);
    long first = fills.getFirst().first;
    long supplyEnd = first;
    long uncovered = 0;
    for (Fill fill : fills) {
      uncovered += Math.max(0, fill.first - supplyEnd);
      supplyEnd = Math.addExact(Math.max(supplyEnd, fill.first), fill.supplyMicros);
    }
    // Coverage rises until supplyEnd and falls after it, so it meets percent in one interval.
    long covered = supplyEnd - first - uncovered;
    long meetsFrom = first + Math.ceilDiv(Math.multiplyExact(uncovered, 100), 100 - percent);
    long meetsThrough = first + Math.multiplyExact(covered, 100) / percent;
    return meetsFrom > supplyEnd
        || context.isBefore(meetsFrom)
        || !context.isBefore(meetsThrough + 1);
  }

  private static long truncateToDay(long time) {
    return time - Math.floorMod(time, DAY_MICROS);
  }
}
