package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.rules.FactList.Basis;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;
import org.jspecify.annotations.Nullable;

/**
 * Filters by value. Each keeps the facts that certainly match, and marks the list indeterminate
 * when another one may.
 */
final class ValueFilters {
  /** The closed range of possible values in the value set's first unit. */
  private record Interval(double minimum, double maximum) {
    boolean isExact() {
      return minimum == maximum;
    }
  }

  private ValueFilters() {}

  /** {@code predicate} must be monotonic, so that an interval's ends decide it. */
  static FactList selectMatching(FactList list, DoublePredicate predicate) {
    if (list.isEmpty()) {
      return list;
    }
    boolean isIndeterminate = list.basis() == Basis.INDETERMINATE;
    var selected = new ArrayList<IndexedFact>();
    for (IndexedFact fact : list.facts()) {
      Interval value = readValue(fact.fact(), list.units());
      if (value == null || predicate.test(value.minimum) != predicate.test(value.maximum)) {
        isIndeterminate = true;
      } else if (predicate.test(value.minimum)) {
        selected.add(fact);
      }
    }
    return list.withFacts(selected, isIndeterminate ? Basis.INDETERMINATE : Basis.COMPARISON);
  }

  static FactList selectHighest(FactList list) {
    FactList exact = selectExact(list);
    double highest = findHighest(exact);
    return selectMatching(exact, value -> value >= highest);
  }

  static FactList selectLowerThan(FactList list, FactList reference, double difference) {
    FactList exactReference = selectExact(reference);
    if (exactReference.isEmpty()) {
      return exactReference;
    }
    double highest = findHighest(exactReference);
    FactList lower =
        selectMatching(selectExact(list), value -> roundValue(highest - value) >= difference);
    return exactReference.basis() == Basis.INDETERMINATE
        ? lower.withFacts(lower.facts(), Basis.INDETERMINATE)
        : lower;
  }

  private static FactList selectExact(FactList list) {
    FactList exact =
        list.filter(fact -> {
          Interval value = readValue(fact.fact(), list.units());
          return value != null && value.isExact();
        });
    return exact.facts().size() == list.facts().size()
        ? list
        : list.withFacts(exact.facts(), Basis.INDETERMINATE);
  }

  private static double findHighest(FactList list) {
    double highest = Double.NEGATIVE_INFINITY;
    for (IndexedFact fact : list.facts()) {
      Interval value = readValue(fact.fact(), list.units());
      if (value != null) {
        highest = Math.max(highest, value.maximum);
      }
    }
    return highest;
  }

  private static @Nullable Interval readValue(Fact fact, List<ValueSet.Unit> units) {
    if (!fact.hasValue() || !Double.isFinite(fact.getValue())) {
      return null;
    }
    for (ValueSet.Unit unit : units) {
      if (unit.name().equalsIgnoreCase(fact.getUnit())) {
        double value = roundValue(fact.getValue() * unit.factor() + unit.offset());
        return switch (fact.getComparator()) {
          case "" -> new Interval(value, value);
          case "<" -> new Interval(Double.NEGATIVE_INFINITY, Math.nextDown(value));
          case "<=" -> new Interval(Double.NEGATIVE_INFINITY, value);
          case ">" -> new Interval(Math.nextUp(value), Double.POSITIVE_INFINITY);
          case ">=" -> new Interval(value, Double.POSITIVE_INFINITY);
          default -> null;
        };
      }
    }
    return null;
  }

  /** Removes binary rounding error, which would otherwise decide a value at its threshold. */
  private static double roundValue(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
