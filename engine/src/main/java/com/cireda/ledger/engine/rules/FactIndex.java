package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.SettledFactSets;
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
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A member's effective, relevant facts in order of their records' first arrival, indexed by value
 * set. It can be updated record by record, so that an evaluation costs what the rules read and not
 * the chart. The settled facts of a snapshot are decoded when their set, or the list, is first
 * read. For one thread at a time.
 */
public final class FactIndex extends AbstractList<Fact> implements RandomAccess {
  private static final Comparator<IndexedFact> ARRIVAL_ORDER =
      Comparator.comparingLong(IndexedFact::arrivalOrder);

  private final Classifier classifier;
  private final DateBound bound;

  /** Those that {@link #putRecord} added. */
  private final List<IndexedFact> facts = new ArrayList<>();

  private @Nullable SettledFacts settled;
  private final BitSet decodedSets = new BitSet();

  /** With the settled ones; built on first use. */
  private @Nullable List<IndexedFact> allFacts;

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

  /** Adds the result of {@link RuleBundle#settleFacts} to an index that is still empty. */
  public void restoreSettled(SettledFactSets sets) {
    settled = new SettledFacts(sets, classifier);
  }

  /** As {@link RuleBundle#settleFacts}, for a restored index, but decodes and omits no fact. */
  public SettledFactSets appendSettled(IntPredicate isSettled) {
    return SettledFacts.appendFacts(
            Objects.requireNonNull(settled).toMessage(),
            FactList.selectItems(facts, fact -> isSettled.test(getRecordNumber(fact))),
            getSetCount())
        .build();
  }

  /** Returns whether {@code fact} can make a rule read the facts that a snapshot has omitted. */
  public static boolean preventsExpiry(Fact fact) {
    return FactExpiry.preventsExpiry(fact);
  }

  /** Returns whether the record has one fact, which rules read only through its value sets. */
  public boolean canSettle(int recordNumber) {
    int position = findPosition(getFirstOrder(recordNumber));
    if (findPosition(getFirstOrder(recordNumber + 1)) != position + 1) {
      return false;
    }
    IndexedFact fact = facts.get(position);
    return !fact.hasUnknownCode() && !fact.isArchive() && !preventsExpiry(fact.fact());
  }

  /** Returns the facts that {@link #putRecord} added, which needs no decoding. */
  public List<Fact> getUnsettledFacts() {
    return Lists.transform(facts, IndexedFact::fact);
  }

  /** Returns the size of the settled facts that have been decoded. */
  public int getDecodedBytes() {
    return settled == null ? 0 : settled.getDecodedBytes();
  }

  /** Replaces the facts of the record whose first arrival has the rank {@code recordNumber}. */
  public void putRecord(int recordNumber, List<Fact> variants) {
    allFacts = null;
    long firstOrder = getFirstOrder(recordNumber);
    int position = findPosition(firstOrder);
    int end = position;
    for (; end < facts.size() && getRecordNumber(facts.get(end)) == recordNumber; end++) {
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
    return getAllFacts().get(index).fact();
  }

  @Override
  public int size() {
    return facts.size() + (settled == null ? 0 : settled.size());
  }

  static long getFirstOrder(int recordNumber) {
    return (long) recordNumber << Integer.SIZE;
  }

  static int getRecordNumber(IndexedFact fact) {
    return (int) (fact.arrivalOrder() >> Integer.SIZE);
  }

  /** Lists the other facts of the record: the earlier ones and then the later, nearest first. */
  List<IndexedFact> listVariants(IndexedFact fact) {
    int position = findPosition(fact.arrivalOrder());
    if (position == facts.size() || facts.get(position).arrivalOrder() != fact.arrivalOrder()) {
      return List.of();
    }
    var variants = new ArrayList<IndexedFact>(0);
    RecordKey key = RecordKey.of(fact.fact());
    for (int step = -1; step <= 1; step += 2) {
      for (int index = position + step;
          index >= 0 && index < facts.size() && key.equals(RecordKey.of(facts.get(index).fact()));
          index += step) {
        variants.add(facts.get(index));
      }
    }
    return variants;
  }

  private List<IndexedFact> getAllFacts() {
    if (settled == null) {
      return facts;
    }
    if (allFacts == null) {
      allFacts = settled.decodeAll();
      allFacts.addAll(facts);
      allFacts.sort(ARRIVAL_ORDER);
    }
    return allFacts;
  }

  /** Returns the index of the first unsettled fact at or after {@code arrivalOrder}. */
  private int findPosition(long arrivalOrder) {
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

  int getSetCount() {
    return factsBySet.length;
  }

  @Nullable SortedFacts findSet(int setIndex) {
    if (settled != null && !decodedSets.get(setIndex)) {
      decodedSets.set(setIndex);
      for (IndexedFact fact : settled.decodeSet(setIndex)) {
        updateSet(setIndex, fact, true);
      }
    }
    SortedFacts set = factsBySet[setIndex];
    return set == null || set.isEmpty() ? null : set;
  }

  /** Returns a view whose size needs no decoding. */
  List<IndexedFact> getIndexedFacts() {
    return settled == null
        ? facts
        : new AbstractList<>() {
          @Override
          public IndexedFact get(int index) {
            return getAllFacts().get(index);
          }

          @Override
          public int size() {
            return FactIndex.this.size();
          }
        };
  }

  Collection<IndexedFact> getUnknownFacts() {
    return unknownFacts;
  }

  boolean hasFill() {
    return fillCount > 0 || (settled != null && settled.hasFill());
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
      narrowIndex.settled = settled;
      facts.forEach(fact -> updateNarrowIndex(fact, true));
    }
    return Objects.requireNonNull(narrowIndex);
  }

  static boolean isInDrugsAndAllergies(IndexedFact indexed) {
    return ValueSet.isDrugOrAllergy(indexed.fact())
        && indexed.classification().status() != Classification.Status.IGNORED;
  }

  /** Passes {@code visitor} the index of each value set that has the fact. */
  static void visitSets(IndexedFact indexed, IntConsumer visitor) {
    BitSet sets = indexed.isArchive() ? Classification.NO_SETS : indexed.classification().sets();
    for (int index = sets.nextSetBit(0); index >= 0; index = sets.nextSetBit(index + 1)) {
      visitor.accept(index);
    }
    if (isInDrugsAndAllergies(indexed)) {
      visitor.accept(ValueSet.DRUGS_AND_ALLERGIES_INDEX);
    }
  }

  private void updateIndexes(IndexedFact indexed, boolean isAdded) {
    Fact fact = indexed.fact();
    visitSets(indexed, index -> updateSet(index, indexed, isAdded));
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
