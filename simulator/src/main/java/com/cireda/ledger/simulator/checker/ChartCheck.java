package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Row;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks a package's chart against the member's rows. It knows no ingredients, so it checks neither
 * the groups, nor which negations and ended fills are shown.
 */
record ChartCheck(ShownState shown, ShownState.Chart chart, Findings findings) {
  private static final long DAY = 24 * Micros.HOUR;
  private static final int MEASUREMENTS_PER_TEST = 3;

  /** {@code records} has the revisions of each of the member's records. */
  void checkChart(Stream<List<Row>> records) {
    long time = shown.time();
    var items = new ArrayList<Fact>();
    var certain = new ArrayList<Fact>();
    records.forEach(revisions -> {
      long highestCertain = findHighestRevision(revisions, row -> row.window().isCertainAt(time));
      long highestPossible = findHighestRevision(revisions, row -> row.window().isPossibleAt(time));
      for (Row row : revisions) {
        Fact fact = row.fact();
        if (fact.isActive()
            && row.window().isPossibleAt(time)
            && fact.revision() >= highestCertain) {
          if (chart.itemHashes().contains(ShownState.Chart.hashItem(fact))) {
            items.add(fact);
          }
          if (row.window().isCertainAt(time) && fact.revision() == highestPossible) {
            certain.add(fact);
          }
        }
      }
    });

    findings.addCount("charts", 1);
    if (items.stream().map(ShownState.Chart::hashItem).distinct().count()
        < chart.itemHashes().size()) {
      reportViolation("has an item that is no effective fact of the member");
    }
    for (Fact item : items) {
      if (isMeasurement(item) ? !isCurrent(item) || isHidden(item, certain) : hasEnded(item)) {
        reportViolation("has the outdated " + item.toEvidence());
      }
    }
    for (Fact fact : certain) {
      if (!chart.isShortened()
          && isCurrent(fact)
          && !chart.itemHashes().contains(ShownState.Chart.hashItem(fact))
          && !isHidden(fact, items)) {
        reportViolation("lacks " + fact.toEvidence());
      }
    }
  }

  private static long findHighestRevision(List<Row> revisions, Predicate<Row> filter) {
    return revisions.stream()
        .filter(filter)
        .mapToLong(row -> row.fact().revision())
        .max()
        .orElse(-1);
  }

  private boolean isHidden(Fact fact, List<Fact> others) {
    return others.stream()
            .filter(other ->
                other.validFrom() > fact.validFrom()
                    && (other.validFrom() > shown.time()) == (fact.validFrom() > shown.time())
                    && other.type().equals(fact.type())
                    && other.system().equals(fact.system())
                    && other.code().equals(fact.code())
                    && (isMeasurement(fact) || other.sourceId().equals(fact.sourceId())))
            .count()
        >= (isMeasurement(fact) ? MEASUREMENTS_PER_TEST : 1);
  }

  private boolean isCurrent(Fact fact) {
    long age = shown.time() - fact.validFrom();
    return switch (fact.type()) {
      case "lab", "vital" -> age < 365 * DAY;
      case "claim" -> age < 365 * DAY && !fact.negated() && fact.system().endsWith("icd-10-cm");
      case "medicationDispense" ->
          !fact.negated() && fact.daysSupply() != null && age < (fact.daysSupply() + 30) * DAY;
      case "medicationOrder", "medicationStatement", "allergy", "condition" ->
          !fact.negated() && shown.time() < fact.validTo();
      default -> false;
    };
  }

  private boolean hasEnded(Fact fact) {
    return Set.of("allergy", "condition").contains(fact.type())
        && !fact.negated()
        && !isCurrent(fact);
  }

  private static boolean isMeasurement(Fact fact) {
    return fact.type().equals("lab") || fact.type().equals("vital");
  }

  private void reportViolation(String detail) {
    findings.reportViolation(Violation.Kind.CHART_CONTENT, "The chart of " + shown + " " + detail);
  }
}
