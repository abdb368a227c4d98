package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Row;
import com.cireda.ledger.simulator.checker.model.Window;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.ChartSummary;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks the charts of one member's packages against its rows. It knows no ingredients, so it
 * checks neither the groups, nor which ended fills are shown, nor negations under another code.
 */
final class ChartCheck {
  private static final int MEASUREMENTS_PER_TEST = 3;

  /** Indexes into {@link MemberView#SECTION_NAMES}. */
  private static final int MEDICATIONS = 0;

  private static final int ALLERGIES = 1;
  private static final int CONDITIONS = 2;
  private static final int RESULTS = 3;
  private static final int VITALS = 4;

  private final Findings findings;
  private final Map<Long, Item> itemsByHash = new HashMap<>();

  /** The facts that can be current, newest first within each series. */
  private final Map<Series, List<Item>> itemsBySeries = new HashMap<>();

  private final NavigableMap<Long, List<Item>> itemsByArrival = new TreeMap<>();

  /** A fact hides only older ones of its series. */
  private record Series(
      String type, String system, String code, String sourceId, boolean isNegation) {
    static Series of(Fact fact) {
      return new Series(
          fact.type(),
          fact.system(),
          fact.code(),
          fact.isTest() ? "" : fact.sourceId(),
          fact.negated() && !fact.isTest());
    }
  }

  /**
   * An active revision.
   *
   * @param replacement when the first higher revision of its record arrived
   * @param end when it is no longer current
   */
  private record Item(Fact fact, Long hash, Window arrival, Window replacement, long end) {
    boolean isPossibleAt(long time) {
      return arrival.isPossibleAt(time) && !replacement.isCertainAt(time);
    }

    boolean isCertainAt(long time) {
      return arrival.isCertainAt(time) && !replacement.isPossibleAt(time);
    }
  }

  /** {@code records} has the revisions of each record. No chart will precede {@code startTime}. */
  ChartCheck(Stream<List<Row>> records, long startTime, Findings findings) {
    this.findings = findings;
    records.forEach(revisions -> revisions.forEach(row -> addItem(row, revisions, startTime)));
    itemsBySeries
        .values()
        .forEach(items -> items.sort(Comparator.comparingLong(item -> -item.fact.validFrom())));
  }

  private void addItem(Row row, List<Row> revisions, long startTime) {
    Fact fact = row.fact();
    long end = fact.computeChartEnd();
    if (!fact.isActive() || (fact.isTest() && end <= startTime)) {
      return;
    }
    var replacement = new Window(Micros.NEVER, Micros.NEVER);
    for (Row other : revisions) {
      if (other.fact().revision() > fact.revision()) {
        replacement = replacement.selectFirst(other.window());
      }
    }
    var item = new Item(fact, ShownState.Chart.hashItem(fact), row.window(), replacement, end);
    itemsByHash.put(item.hash, item);
    if (end > startTime) {
      itemsBySeries.computeIfAbsent(Series.of(fact), _ -> new ArrayList<>()).add(item);
      itemsByArrival.computeIfAbsent(row.window().earliest(), _ -> new ArrayList<>()).add(item);
    }
  }

  /** Checks the chart of {@code shown}, or its summary. */
  void checkChart(ShownState shown) {
    if (shown.chart() != null) {
      findings.addCount("charts", 1);
      checkShownItems(shown, shown.chart());
      checkCompleteness(shown, shown.chart());
    } else if (shown.chartSummary() != null) {
      findings.addCount("chartSummaries", 1);
      checkSummary(shown, shown.chartSummary());
    }
  }

  private void checkShownItems(ShownState shown, ShownState.Chart chart) {
    long time = shown.time();
    for (Long hash : chart.itemHashes()) {
      Item item = itemsByHash.get(hash);
      if (item == null) {
        reportViolation(shown, "has an item that is no current fact of the member");
      } else if (!item.isPossibleAt(time)) {
        reportViolation(shown, "has the ineffective " + item.fact.toEvidence());
      } else if (item.fact.isTest()
          ? time >= item.end || isHidden(item, time, other -> other.isCertainAt(time))
          : hasEnded(item, time)) {
        reportViolation(shown, "has the outdated " + item.fact.toEvidence());
      }
    }
  }

  private void checkCompleteness(ShownState shown, ShownState.Chart chart) {
    long time = shown.time();
    Predicate<Item> isShown = item -> chart.itemHashes().contains(item.hash);
    for (List<Item> series : itemsBySeries.values()) {
      long cutTime = findCutTime(series.getFirst().fact, chart.cutTimes()::get);
      boolean isNewest = true;
      for (Item item : series) {
        if (item.isCertainAt(time) && time < item.end && !isShown.test(item)) {
          if (isHidden(item, time, isShown)) {
            if (item.fact.validFrom() <= time) {
              break;
            }
          } else if ((cutTime == Micros.MIN
                  || (isNewest && item.fact.isTest() && item.fact.validFrom() > cutTime))
              && (!item.fact.negated()
                  || item.fact.isTest()
                  || contradictsItem(item.fact, chart, time))) {
            // A shortened section has the newest item of each test that is newer than a shown item.
            reportViolation(shown, "lacks " + item.fact.toEvidence());
          }
        }
        isNewest &= !item.isPossibleAt(time);
      }
    }
  }

  /** A chart is outdated if it must show a fact that arrived after all of its items. */
  private void checkSummary(ShownState shown, ChartSummary summary) {
    long time = shown.time();
    if (summary.newestArrivalTime() > time) {
      reportViolation(shown, "has an item of " + Micros.format(summary.newestArrivalTime()));
      return;
    }
    IntToLongFunction cutTimes =
        section -> (summary.shortenedSectionBits() >> section & 1) == 0 ? Micros.MIN : Micros.NEVER;
    for (List<Item> items :
        itemsByArrival.subMap(summary.newestArrivalTime(), false, time, true).values()) {
      for (Item item : items) {
        if (item.isCertainAt(time)
            && time < item.end
            && !item.fact.negated()
            && findCutTime(item.fact, cutTimes) == Micros.MIN
            && !isHidden(item, time, other -> other.isPossibleAt(time))) {
          reportViolation(shown, "lacks " + item.fact.toEvidence());
        }
      }
    }
  }

  /**
   * Whether the chart has a current medication with the code of {@code negation} that is not newer.
   */
  private boolean contradictsItem(Fact negation, ShownState.Chart chart, long time) {
    return chart.itemHashes().stream()
        .map(itemsByHash::get)
        .anyMatch(item ->
            item != null
                && item.fact.code().equals(negation.code())
                && item.fact.system().equals(negation.system())
                && item.fact.isMedication()
                && !item.fact.negated()
                && time < item.end
                && item.fact.validFrom() <= negation.validFrom());
  }

  /** Returns the latest of {@code cutTimes} among the sections that may list {@code fact}. */
  private static long findCutTime(Fact fact, IntToLongFunction cutTimes) {
    if (fact.isMedication()) {
      return cutTimes.applyAsLong(MEDICATIONS);
    }
    if (!fact.isTest()) {
      return Math.max(cutTimes.applyAsLong(ALLERGIES), cutTimes.applyAsLong(CONDITIONS));
    }
    return Math.max(
        cutTimes.applyAsLong(VITALS),
        fact.isFinding() ? Micros.MIN : cutTimes.applyAsLong(RESULTS));
  }

  /**
   * Whether enough newer items of its series satisfy {@code isPresent}. A future one hides no past
   * one.
   */
  private boolean isHidden(Item item, long time, Predicate<Item> isPresent) {
    int missingCount = item.fact.isTest() ? MEASUREMENTS_PER_TEST : 1;
    for (Item other : itemsBySeries.getOrDefault(Series.of(item.fact), List.of())) {
      if (missingCount == 0 || other.fact.validFrom() <= item.fact.validFrom()) {
        break;
      }
      if ((other.fact.validFrom() > time) == (item.fact.validFrom() > time)
          && isPresent.test(other)) {
        missingCount--;
      }
    }
    return missingCount == 0;
  }

  private static boolean hasEnded(Item item, long time) {
    return Set.of("allergy", "condition").contains(item.fact.type())
        && !item.fact.negated()
        && time >= item.end;
  }

  private void reportViolation(ShownState shown, String detail) {
    findings.reportViolation(Violation.Kind.CHART_CONTENT, "The chart of " + shown + " " + detail);
  }
}
