package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.Candidate.Mode;
import com.cireda.ledger.engine.rules.FactList.Basis;
import com.cireda.ledger.model.UnknownRecords.Item.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;

/**
 * Filters by value. Each keeps the facts that certainly match, and makes candidates of the others
 * that may.
 */
final class ValueFilters {
  private ValueFilters() {}

  /** Separates the tests without a value, and drops candidates that must be other tests. */
  static FactList selectUsableResults(FactList tests) {
    if (tests.isCertainlyEmpty() || !tests.context().getFormat().usesTerminology()) {
      return tests;
    }
    ValueSet valueSet = tests.valueSet();
    Predicate<IndexedFact> hasValue =
        tests.context().isEnabled(EngineFeature.PLAUSIBLE_RESULTS)
            ? fact -> Interval.hasPossibleValue(fact, valueSet)
            : Interval::hasNumber;
    List<IndexedFact> results =
        SortedFacts.selectMemoized(tests.facts(), () -> "hasValue", hasValue);
    var candidates = new ArrayList<Candidate>();
    for (IndexedFact test :
        SortedFacts.selectMemoized(tests.facts(), () -> "lacksValue", hasValue.negate())) {
      candidates.add(new Candidate(test, Reason.NO_USABLE_RESULT, Mode.NO_VALUE));
    }
    for (Candidate test :
        tests
            .filterCandidates(fact -> fact.isArchiveOf(valueSet) || mayBelongTo(fact, tests))
            .candidates()) {
      candidates.add(
          test.isWildcard() || test.fact().isArchive() || Interval.hasNumber(test.fact())
              ? test
              : test.withMode(Mode.NO_VALUE));
    }
    return tests.withFacts(results).withCandidates(candidates);
  }

  /** {@code predicate} must be monotonic, so that an interval's ends decide it. */
  static FactList selectMatching(FactList list, DoublePredicate predicate) {
    if (list.isCertainlyEmpty()) {
      return list;
    }
    var candidates = new ArrayList<Candidate>();
    for (Candidate candidate : list.candidates()) {
      Interval value =
          candidate.mode() == Mode.FILTERED ? Interval.readValue(candidate.fact(), list) : null;
      if (value == null || predicate.test(value.minimum()) || predicate.test(value.maximum())) {
        candidates.add(candidate.isWildcard() ? candidate : candidate.withMode(Mode.FILTERED));
      }
    }
    var selected = new ArrayList<IndexedFact>();
    var incomparable = new ArrayList<IndexedFact>();
    for (IndexedFact fact : list.facts()) {
      Interval value = Interval.readValue(fact, list);
      if (value == null || predicate.test(value.minimum()) != predicate.test(value.maximum())) {
        incomparable.add(fact);
      } else if (predicate.test(value.minimum())) {
        selected.add(fact);
      }
    }
    Basis basis =
        list.isEmpty() || list.basis() == Basis.INDETERMINATE ? list.basis() : Basis.COMPARISON;
    return addIncomparable(
        list.withFacts(selected, basis).withCandidates(candidates), incomparable);
  }

  static FactList selectHighest(FactList list) {
    FactList exact = selectExact(list);
    double highest = findHighest(exact);
    return selectMatching(exact, value -> value >= highest);
  }

  static FactList selectLowerThan(FactList list, FactList reference, double difference) {
    FactList exactReference = selectExact(reference);
    if (exactReference.isEmpty()) {
      return exactReference.addDependencyOn(exactReference);
    }
    double highest = findHighest(exactReference);
    FactList lower =
        selectMatching(
                selectExact(list), value -> Interval.roundValue(highest - value) >= difference)
            .addDependencyOn(exactReference);
    return exactReference.basis() == Basis.INDETERMINATE
        ? lower.withFacts(lower.facts(), Basis.INDETERMINATE)
        : lower;
  }

  /** Returns false if the unit or the magnitude of {@code test} rules out the list's value set. */
  private static boolean mayBelongTo(IndexedFact test, FactList list) {
    ValueSet valueSet = list.valueSet();
    String unit = test.classification().unit();
    if (Units.findUnit(valueSet.units(), unit) == null) {
      return valueSet.units().isEmpty() || !Units.isCommon(unit);
    }
    Interval value = Interval.readValue(test, list);
    return value == null || value.overlaps(valueSet.possibleValues());
  }

  private static FactList selectExact(FactList list) {
    FactList exact =
        list.filterFacts(fact -> {
          Interval value = Interval.readValue(fact, list);
          return value != null && value.isExact();
        });
    return exact.facts().size() == list.facts().size()
        ? list
        : addIncomparable(exact, list.except(exact).facts());
  }

  private static FactList addIncomparable(FactList list, List<IndexedFact> incomparable) {
    if (incomparable.isEmpty()) {
      return list;
    }
    return list.context().getFormat().usesTerminology()
        ? list.addCandidates(
            incomparable.stream()
                .map(fact -> new Candidate(fact, Reason.NO_USABLE_RESULT, Mode.FILTERED))
                .toList())
        : list.withFacts(list.facts(), Basis.INDETERMINATE);
  }

  private static double findHighest(FactList list) {
    double highest = Double.NEGATIVE_INFINITY;
    for (IndexedFact fact : list.facts()) {
      Interval value = Interval.readValue(fact, list);
      if (value != null) {
        highest = Math.max(highest, value.maximum());
      }
    }
    return highest;
  }
}
