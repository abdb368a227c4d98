package com.cireda.ledger.engine.rules;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** The facts of the predefined set. Any access to the list counts as a read of its drugs. */
final class DrugsAndAllergies extends AbstractList<IndexedFact> implements RandomAccess {
  private final List<IndexedFact> facts;
  private final EvaluationContext context;

  DrugsAndAllergies(List<IndexedFact> facts, EvaluationContext context) {
    this.facts = facts;
    this.context = context;
  }

  /**
   * Returns the plain list behind {@code facts}, for a filter that passes drugs only if {@code
   * readsDrugs}.
   */
  static List<IndexedFact> unwrapFacts(List<IndexedFact> facts, boolean readsDrugs) {
    if (facts instanceof DrugsAndAllergies wrapper) {
      return readsDrugs ? wrapper.readFacts() : wrapper.facts;
    }
    return facts;
  }

  @Override
  public IndexedFact get(int index) {
    return readFacts().get(index);
  }

  @Override
  public int size() {
    return readFacts().size();
  }

  private List<IndexedFact> readFacts() {
    context.recordRead(SetBits.ANY_DRUG);
    return facts;
  }
}
