package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import com.google.common.collect.Lists;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A member's effective, relevant facts in order of their records' first arrival, indexed by value
 * set. It can be updated record by record, so that an evaluation costs what the rules read and not
 * the chart. For one thread at a time.
 */
public final class FactIndex extends AbstractList<Fact> implements RandomAccess {
  private static final Comparator<IndexedFact> ARRIVAL_ORDER =
      Comparator.comparingLong(IndexedFact::arrivalOrder);

  private final Classifier classifier;
  private final DateBound bound;
  private final List<IndexedFact> facts = new ArrayList<>();
  private final @Nullable SortedFacts[] factsBySet;

  /** The facts that may belong to any value set, and the archives. */
  private final SortedSet<IndexedFact> unknownFacts = new TreeSet<>(ARRIVAL_ORDER);

  private final SortedSet<IndexedFact> impreciseFacts = new TreeSet<>(ARRIVAL_ORDER);
  private int fillCount;

  /** The same facts with partial dates at their narrowest; built on first use. */
  private @Nullable FactIndex narrowIndex;

  FactIndex(Classifier classifier, DateBound bound, int setCount) {
    this.classifier = classifier;
    this.bound = bound;
    factsBySet = new SortedFacts[setCount];
  }

  /** Replaces the facts of the record whose first arrival has the rank {@code recordNumber}. */
  public void putRecord(int recordNumber, List<Fact> variants) {
    long firstOrder = (long) recordNumber << Integer.SIZE;
    int position = findPosition(firstOrder);
    int end = position;
    for (;
        end < facts.size() && facts.get(end).arrivalOrder() >> Integer.SIZE == recordNumber;
        end++) {
      updateIndexes(facts.get(end), false);
    }
    if (end > position) {
      facts.subList(position, end).clear();
    }
    for (int index = 0; index < variants.size(); index++) {
      Fact fact = variants.get(index);
      var indexed = IndexedFact.of(fact, firstOrder + index, bound, classifier.classifyFact(fact));
      facts.add(position + index, indexed);
      updateIndexes(indexed, true);
    }
  }

  @Override
  public Fact get(int index) {
    return facts.get(index).fact();
  }

  @Override
  public int size() {
    return facts.size();
  }

  /** Returns the index of the first fact at or after {@code arrivalOrder}. */
  int findPosition(long arrivalOrder) {
    if (facts.isEmpty() || facts.getLast().arrivalOrder() < arrivalOrder) {
      return facts.size();
    }
    int index =
        Collections.binarySearch(Lists.transform(facts, IndexedFact::arrivalOrder), arrivalOrder);
    return index < 0 ? -1 - index : index;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing contents would read the whole terminology.
  boolean isClassifiedBy(Classifier other) {
    return classifier == other;
  }

  @Nullable SortedFacts findSet(int setIndex) {
    SortedFacts set = factsBySet[setIndex];
    return set == null || set.isEmpty() ? null : set;
  }

  List<IndexedFact> getIndexedFacts() {
    return facts;
  }

  Collection<IndexedFact> getUnknownFacts() {
    return unknownFacts;
  }

  boolean hasFill() {
    return fillCount > 0;
  }

  boolean hasImpreciseDate() {
    return !impreciseFacts.isEmpty();
  }

  Collection<IndexedFact> getImpreciseFacts() {
    return impreciseFacts;
  }

  /** The result has the indexes, but not the list. */
  FactIndex getNarrowIndex() {
    if (narrowIndex == null) {
      narrowIndex = new FactIndex(classifier, DateBound.NARROWEST, factsBySet.length);
      facts.forEach(fact -> updateNarrowIndex(fact, true));
    }
    return Objects.requireNonNull(narrowIndex);
  }

  private void updateIndexes(IndexedFact indexed, boolean isAdded) {
    Fact fact = indexed.fact();
    BitSet sets = indexed.isArchive() ? new BitSet() : indexed.classification().sets();
    for (int index = sets.nextSetBit(0); index >= 0; index = sets.nextSetBit(index + 1)) {
      updateSet(index, indexed, isAdded);
    }
    if (ValueSet.isDrugOrAllergy(fact)
        && indexed.classification().status() != Classification.Status.IGNORED) {
      updateSet(ValueSet.DRUGS_AND_ALLERGIES_INDEX, indexed, isAdded);
    }
    if (indexed.hasUnknownCode() || indexed.isArchive()) {
      var _ = isAdded ? unknownFacts.add(indexed) : unknownFacts.remove(indexed);
    }
    int change = isAdded ? 1 : -1;
    if (fact.getType() == Fact.Type.MEDICATION_DISPENSE) {
      fillCount += change;
    }
    if (indexed.hasImpreciseDate()) {
      var _ = isAdded ? impreciseFacts.add(indexed) : impreciseFacts.remove(indexed);
    }
    updateNarrowIndex(indexed, isAdded);
  }

  private void updateNarrowIndex(IndexedFact wide, boolean isAdded) {
    if (narrowIndex != null) {
      narrowIndex.updateIndexes(wide.toNarrowest(), isAdded);
    }
  }

  private void updateSet(int setIndex, IndexedFact fact, boolean isAdded) {
    SortedFacts set = Objects.requireNonNullElseGet(factsBySet[setIndex], SortedFacts::new);
    factsBySet[setIndex] = set;
    if (isAdded) {
      set.add(fact);
    } else {
      set.remove(fact);
    }
  }
}
