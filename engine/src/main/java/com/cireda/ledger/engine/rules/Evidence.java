package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Collects a finding's evidence without duplicates, in the order of the rule's lists and newest
 * first within each. One variant of a supporting record supports, and the others contradict.
 */
final class Evidence {
  private final FactIndex inputFacts;
  private final List<Fact> supporting = new ArrayList<>();
  private final List<Fact> contradicting = new ArrayList<>();
  private final BitSet supportingRecordIndexes = new BitSet();
  private final BitSet contradictingIndexes = new BitSet();

  /** The variants of a record must be adjacent in {@code inputFacts}. */
  Evidence(FactIndex inputFacts) {
    this.inputFacts = inputFacts;
  }

  void addSupporting(List<IndexedFact> facts) {
    for (IndexedFact fact : facts.reversed()) {
      if (!supportingRecordIndexes.get(inputFacts.findPosition(fact.arrivalOrder()))) {
        supporting.add(fact.fact());
        supportingRecordIndexes.set(inputFacts.findPosition(fact.arrivalOrder()));
        addVariants(fact, -1);
        addVariants(fact, 1);
      }
    }
  }

  void addContradicting(List<IndexedFact> facts) {
    for (IndexedFact fact : facts.reversed()) {
      addContradicting(inputFacts.findPosition(fact.arrivalOrder()));
    }
  }

  List<Fact> getSupporting() {
    return supporting;
  }

  List<Fact> getContradicting() {
    return contradicting;
  }

  private void addVariants(IndexedFact fact, int step) {
    for (int index = inputFacts.findPosition(fact.arrivalOrder()) + step;
        index >= 0 && index < inputFacts.size() && isSameRecord(fact.fact(), inputFacts.get(index));
        index += step) {
      supportingRecordIndexes.set(index);
      addContradicting(index);
    }
  }

  private void addContradicting(int inputIndex) {
    if (!contradictingIndexes.get(inputIndex)) {
      contradictingIndexes.set(inputIndex);
      contradicting.add(inputFacts.get(inputIndex));
    }
  }

  private static boolean isSameRecord(Fact first, Fact second) {
    return RecordKey.of(first).equals(RecordKey.of(second));
  }
}
