package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The closed range of a result's possible values. */
record Interval(double minimum, double maximum) {
  private static final ValueSet.Unit NO_CONVERSION = new ValueSet.Unit("", 1, 0, false);
  private static final Pattern NUMERIC_TEXT =
      Pattern.compile(" *+([<>]=?|) *+([0-9]{1,15}(?:\\.[0-9]{1,15})?) *");

  /** Returns the value in the first unit of the list's value set, or null if that is impossible. */
  static @Nullable Interval readValue(IndexedFact result, FactList list) {
    BundleFormat format = list.context().getFormat();
    ValueSet.Unit unit = Units.findUnit(list.valueSet().units(), result.classification().unit());
    return unit == null ? null : convertValue(result.fact(), unit, format.usesTerminology());
  }

  static boolean hasNumber(IndexedFact result) {
    return convertValue(result.fact(), NO_CONVERSION, true) != null;
  }

  /** Removes binary rounding error, which would otherwise decide a value at its threshold. */
  static double roundValue(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  /** Returns false without a number, and for one that no test of {@code valueSet} can have. */
  static boolean hasPossibleValue(IndexedFact result, ValueSet valueSet) {
    ValueSet.Unit unit = Units.findUnit(valueSet.units(), result.classification().unit());
    if (unit == null) {
      return hasNumber(result);
    }
    Interval value = convertValue(result.fact(), unit, true);
    return value != null && value.overlaps(valueSet.possibleValues());
  }

  boolean overlaps(Interval other) {
    return minimum <= other.maximum && maximum >= other.minimum;
  }

  boolean isExact() {
    return minimum == maximum;
  }

  private static @Nullable Interval convertValue(
      Fact fact, ValueSet.Unit unit, boolean parsesText) {
    if (fact.hasValue()) {
      return convertNumber(fact.getComparator(), fact.getValue(), unit);
    }
    Matcher text = NUMERIC_TEXT.matcher(fact.getValueText());
    return parsesText && text.matches()
        ? convertNumber(
            text.group(1).isEmpty() ? fact.getComparator() : text.group(1),
            Double.parseDouble(text.group(2)),
            unit)
        : null;
  }

  private static @Nullable Interval convertNumber(
      String comparator, double number, ValueSet.Unit unit) {
    if (!Double.isFinite(number)) {
      return null;
    }
    double value = roundValue(number * unit.factor() + unit.offset());
    return switch (comparator) {
      case "" -> new Interval(value, value);
      case "<" -> new Interval(Double.NEGATIVE_INFINITY, Math.nextDown(value));
      case "<=" -> new Interval(Double.NEGATIVE_INFINITY, value);
      case ">" -> new Interval(Math.nextUp(value), Double.POSITIVE_INFINITY);
      case ">=" -> new Interval(value, Double.POSITIVE_INFINITY);
      default -> null;
    };
  }
}
