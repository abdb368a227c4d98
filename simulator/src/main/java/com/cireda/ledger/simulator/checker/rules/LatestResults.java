package com.cireda.ledger.simulator.checker.rules;

import java.util.List;
import java.util.function.DoublePredicate;

/**
 * The latest results of one value set, and the tests since then that were not understood: those
 * without a value, and those with an unclassified code that could belong to the set.
 */
record LatestResults(Terms terms, ValueSet set, List<Fact> results, List<Fact> unknownTests) {
  static LatestResults of(Terms terms, ValueSet set) {
    List<Fact> results = Terms.selectLatest(terms.selectResults(set));
    return new LatestResults(
        terms,
        set,
        results,
        Terms.filterFacts(
            terms.selectUnknownTests(set), test -> Terms.mayFollowAll(test, results)));
  }

  LatestResults selectWithinDays(int days) {
    return new LatestResults(
        terms,
        set,
        terms.selectWithinDays(days, results),
        terms.selectWithinDays(days, unknownTests));
  }

  Truth containsAny() {
    return terms
        .containsAny(results)
        .or(terms.markUnknown(unknownTests.stream().anyMatch(test -> test.number() != null)));
  }

  Truth meetsThreshold(DoublePredicate threshold) {
    Truth known =
        results.isEmpty()
            ? terms.concludeFromAbsence(false)
            : Truth.of(!Quantity.selectMeeting(results, threshold).isEmpty());
    boolean mayMeet =
        results.stream()
                .anyMatch(
                    fact -> Quantity.compareToThreshold(fact, set, threshold) == Truth.UNKNOWN)
            || unknownTests.stream()
                .anyMatch(test -> Quantity.compareToThreshold(test, set, threshold) != Truth.FALSE);
    return known.or(terms.markUnknown(mayMeet));
  }

  /** Returns the results that certainly meet {@code threshold}, and notes any other that may. */
  List<Fact> selectMeeting(DoublePredicate threshold) {
    var _ = meetsThreshold(threshold);
    return Quantity.selectMeeting(results, threshold);
  }
}
