package com.cireda.ledger.simulator.checker.rules;

import static com.cireda.ledger.simulator.checker.wire.Micros.DAY;

import com.cireda.ledger.simulator.checker.wire.Micros;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Combines one rule's outcomes over the readings of a chart's year and month dates. Single use. */
final class PartialDateSearch {
  private static final int RECENT_DAYS = 730;

  private final Chart chart;
  private final Function<Chart, Terms> termsFactory;
  private final Function<Terms, Outcome> logic;
  private final Terms terms;
  private Truth truth = Truth.FALSE;
  private @Nullable Conclusion conclusion;
  private boolean hasUncertainSeverity;
  private boolean hasOtherReadings;
  private long nextChangeTime = Micros.NEVER;

  PartialDateSearch(
      Chart chart, Function<Chart, Terms> termsFactory, Function<Terms, Outcome> logic) {
    this.chart = chart;
    this.termsFactory = termsFactory;
    this.logic = logic;
    terms = termsFactory.apply(chart);
  }

  Rule.Evaluation evaluateReadings(InteriorReadings interior) {
    if (terms.hasReached(chart.getDeceasedAt())) {
      return createEvaluation(null);
    }
    Outcome outcome = logic.apply(terms);
    truth = outcome.truth();
    conclusion = truth == Truth.TRUE ? outcome.finding().get().toConclusion(chart) : null;
    List<Fact> partiallyDated =
        Terms.filterFacts(
            chart.getFacts(), fact -> fact.hasYearOrMonthPrecision() && terms.mayHaveRead(fact));
    if (partiallyDated.isEmpty()
        || !chart.listAlternatives(partiallyDated).stream().allMatch(this::addReading)) {
      return createEvaluation(null);
    }
    List<Fact> recent =
        Terms.filterFacts(
            partiallyDated,
            fact -> !terms.hasReached(chart.getLatestStart(fact) + RECENT_DAYS * DAY));
    Rule.Evaluation atSearchLimit =
        interior.mayExceedLimit(recent)
            ? new Rule.Evaluation(
                truth.or(Truth.UNKNOWN), conclusion, true, getNextChangeTime(), null, _ -> true)
            : null;
    interior.visitReadings(recent, this::addReading);
    return createEvaluation(atSearchLimit);
  }

  /** Returns false once the result is unknown, which no further reading changes. */
  private boolean addReading(Chart reading) {
    hasOtherReadings = true;
    Terms readingTerms = termsFactory.apply(reading);
    Outcome outcome = logic.apply(readingTerms);
    if (outcome.truth() != truth) {
      truth = Truth.UNKNOWN;
      conclusion = null;
    } else if (conclusion != null) {
      Outcome.Finding finding = outcome.finding().get();
      if (!finding.severity().equals(conclusion.severity())) {
        hasUncertainSeverity = true;
        if (conclusion.severity().equals("critical")) {
          conclusion = finding.toConclusion(reading);
        }
      }
    }
    nextChangeTime = Math.min(nextChangeTime, readingTerms.getNextChangeTime());
    return truth != Truth.UNKNOWN;
  }

  private long getNextChangeTime() {
    return Math.min(nextChangeTime, terms.getNextChangeTime());
  }

  private Rule.Evaluation createEvaluation(Rule.@Nullable Evaluation atSearchLimit) {
    return new Rule.Evaluation(
        truth,
        conclusion,
        hasUncertainSeverity || terms.hasUnknownRecord(),
        getNextChangeTime(),
        atSearchLimit,
        hasOtherReadings ? _ -> true : terms::mayHaveRead);
  }
}
