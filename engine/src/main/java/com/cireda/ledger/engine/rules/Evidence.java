package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects a finding's evidence without duplicates, in the order of the rule's lists and newest
 * first within each. One variant of a supporting record supports, and the others contradict.
 */
final class Evidence {
  private final FactIndex inputFacts;
  private final List<Fact> supporting = new ArrayList<>();
  private final List<Fact> contradicting = new ArrayList<>();

  // Arrival orders.
  private final Set<Long> supportingRecordFacts = new HashSet<>();
  private final Set<Long> contradictingFacts = new HashSet<>();

  /** The variants of a record must be adjacent in {@code inputFacts}. */
  Evidence(FactIndex inputFacts) {
    this.inputFacts = inputFacts;
  }

  void addSupporting(List<IndexedFact> facts) {
    for (IndexedFact fact : facts.reversed()) {
      if (supportingRecordFacts.add(fact.arrivalOrder())) {
        supporting.add(fact.fact());
        for (IndexedFact variant : inputFacts.listVariants(fact)) {
          supportingRecordFacts.add(variant.arrivalOrder());
          addContradicting(variant);
        }
      }
    }
  }

  void addContradicting(List<IndexedFact> facts) {
    facts.reversed().forEach(this::addContradicting);
  }

  private void addContradicting(IndexedFact fact) {
    if (contradictingFacts.add(fact.arrivalOrder())) {
      contradicting.add(fact.fact());
    }
  }

  List<Fact> getSupporting() {
    return supporting;
  }

  List<Fact> getContradicting() {
    return contradicting;
  }
}
