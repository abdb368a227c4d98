package com.cireda.ledger.simulator.checker.rules;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;

/** Unit conversion, and comparisons of results whose comparator makes them intervals. */
final class Quantity {
  private static final DoubleUnaryOperator SAME = DoubleUnaryOperator.identity();
  private static final Map<ValueSet, Map<String, DoubleUnaryOperator>> CONVERSIONS =
      Map.of(
          ValueSet.EGFR,
          Map.of(
              "ml/min/{1.73_m2}",
              SAME,
              "ml/min/1.73m2",
              SAME,
              "ml/min/1.73 m2",
              SAME,
              "ml/min",
              SAME,
              "",
              SAME),
          ValueSet.POTASSIUM,
          Map.of("mmol/l", SAME, "meq/l", SAME, "", SAME),
          ValueSet.HBA1C,
          Map.of("%", SAME, "mmol/mol", value -> value * 0.09148 + 2.152),
          ValueSet.LDL,
          Map.of("mg/dl", SAME, "mmol/l", value -> value * 38.67),
          ValueSet.WEIGHT,
          Map.of(
              "[lb_av]",
              SAME,
              "lb",
              SAME,
              "lbs",
              SAME,
              "kg",
              value -> value * 2.20462262,
              "g",
              value -> value * 0.00220462262));

  private Quantity() {}

  /** Returns the value in its value set's unit, or NaN if it cannot be compared. */
  static double convertUnit(Fact fact) {
    for (ValueSet set : ValueSet.findAll(fact)) {
      DoubleUnaryOperator conversion =
          CONVERSIONS.getOrDefault(set, Map.of()).get(fact.unit().toLowerCase(Locale.ROOT));
      if (conversion != null && fact.number() != null) {
        return roundValue(conversion.applyAsDouble(fact.number()));
      }
    }
    return Double.NaN;
  }

  static double roundValue(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  /** Applies the monotonic {@code threshold} to both ends of the fact's interval. */
  static Truth compareToThreshold(Fact fact, DoublePredicate threshold) {
    double value = convertUnit(fact);
    if (Double.isNaN(value)) {
      return Truth.UNKNOWN;
    }
    double otherEnd =
        switch (fact.comparator()) {
          case "<", "<=" -> Double.NEGATIVE_INFINITY;
          case ">", ">=" -> Double.POSITIVE_INFINITY;
          default -> value;
        };
    boolean isMet =
        threshold.test(fact.comparator().matches("[<>]") ? Math.nextAfter(value, otherEnd) : value);
    return isMet == threshold.test(otherEnd) ? Truth.of(isMet) : Truth.UNKNOWN;
  }

  static List<Fact> selectMeeting(List<Fact> results, DoublePredicate threshold) {
    return Terms.filterFacts(results, fact -> compareToThreshold(fact, threshold) == Truth.TRUE);
  }
}
