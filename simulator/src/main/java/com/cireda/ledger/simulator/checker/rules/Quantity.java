package com.cireda.ledger.simulator.checker.rules;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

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
          ValueSet.INR,
          Map.of("{inr}", SAME, "", SAME),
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

  private record Range(double minimum, double maximum) {}

  private static final Map<ValueSet, Range> POSSIBLE_VALUES =
      Map.of(
          ValueSet.EGFR,
          new Range(0, 300),
          ValueSet.POTASSIUM,
          new Range(1, 15),
          ValueSet.INR,
          new Range(0.3, 30),
          ValueSet.HBA1C,
          new Range(2.5, 25),
          ValueSet.LDL,
          new Range(Double.NEGATIVE_INFINITY, 2000),
          ValueSet.WEIGHT,
          new Range(0.5, 1500));

  private Quantity() {}

  /** Returns the value in the unit of {@code set}, or NaN if it cannot be compared. */
  static double convertUnit(Fact fact, ValueSet set) {
    DoubleUnaryOperator conversion = findConversion(fact, set);
    return conversion == null || fact.number() == null
        ? Double.NaN
        : roundValue(conversion.applyAsDouble(fact.number()));
  }

  /** Whether neither the unit nor the value of an unclassified test excludes it from the set. */
  static boolean mayBelongTo(Fact test, ValueSet set) {
    if (findConversion(test, set) == null) {
      return test.unit().isEmpty()
          || CONVERSIONS.keySet().stream().allMatch(other -> findConversion(test, other) == null);
    }
    return !isImpossible(test, set);
  }

  static boolean isImpossible(Fact test, ValueSet set) {
    Range range = POSSIBLE_VALUES.get(set);
    return range != null
        && (compareToThreshold(test, set, value -> value < range.minimum()) == Truth.TRUE
            || compareToThreshold(test, set, value -> value > range.maximum()) == Truth.TRUE);
  }

  private static @Nullable DoubleUnaryOperator findConversion(Fact fact, ValueSet set) {
    return CONVERSIONS.getOrDefault(set, Map.of()).get(fact.unit().toLowerCase(Locale.ROOT));
  }

  static double roundValue(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  /** Applies the monotonic {@code threshold} to both ends of the fact's interval. */
  static Truth compareToThreshold(Fact fact, ValueSet set, DoublePredicate threshold) {
    double value = convertUnit(fact, set);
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
        threshold.test(
            fact.comparator().equals("<") || fact.comparator().equals(">")
                ? Math.nextAfter(value, otherEnd)
                : value);
    return isMet == threshold.test(otherEnd) ? Truth.of(isMet) : Truth.UNKNOWN;
  }

  static List<Fact> selectMeeting(List<Fact> results, DoublePredicate threshold) {
    return Terms.filterFacts(
        results,
        fact ->
            compareToThreshold(fact, ValueSet.findAll(fact).getFirst(), threshold) == Truth.TRUE);
  }
}
