package com.cireda.ledger.simulator.checker.rules;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A rule's result, and what it would cite if {@code truth} were true. */
record Outcome(Truth truth, Supplier<Finding> finding) {
  static final Outcome CLEAR = new Outcome(Truth.FALSE, () -> new Finding("", Set.of(), Set.of()));

  /** The severity and the facts that a firing rule cites. */
  record Finding(String severity, Set<Fact> supporting, Set<Fact> contradicting) {
    /** Adds the other variants of each supporting revision, which contradict it. */
    Conclusion toConclusion(Chart chart) {
      Set<Fact> allContradicting = new HashSet<>(contradicting);
      for (Fact fact : supporting) {
        allContradicting.addAll(chart.listVariants(fact));
      }
      boolean citesVariants =
          allContradicting.stream().anyMatch(fact -> !chart.listVariants(fact).isEmpty());
      return new Conclusion(
          severity,
          Fact.collectEvidence(supporting),
          Fact.collectEvidence(allContradicting),
          citesVariants ? Objects.hash(supporting, allContradicting) : 0);
    }
  }

  static Finding createFinding(
      String severity, List<List<Fact>> supporting, List<List<Fact>> contradicting) {
    return new Finding(severity, flattenFacts(supporting), flattenFacts(contradicting));
  }

  private static Set<Fact> flattenFacts(List<List<Fact>> lists) {
    return lists.stream().flatMap(List::stream).collect(Collectors.toSet());
  }
}
