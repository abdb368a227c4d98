package com.cireda.ledger.engine.rules;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Facts in {@link IndexedFact} order, with the selections that rules have made from them. A change
 * updates those too, so that a later evaluation need not filter the whole list again.
 */
final class SortedFacts {
  /** Filtering a shorter list costs less than looking its selection up. */
  private static final int MIN_MEMOIZED_COUNT = 16;

  private record Selection(Predicate<IndexedFact> predicate, SortedFacts facts) {}

  private final List<IndexedFact> facts = new ArrayList<>();
  private Map<Object, Selection> selections = Map.of();
  private boolean isSorted;

  /** Returns how many of the sorted {@code facts} start before {@code time}. */
  static int countBefore(List<IndexedFact> facts, long time) {
    int low = 0;
    for (int high = facts.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (facts.get(middle).start() < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Filters by a {@code predicate} that depends on nothing but the fact and {@code key}. */
  static List<IndexedFact> selectMemoized(
      List<IndexedFact> facts, Supplier<Object> key, Predicate<IndexedFact> predicate) {
    return facts.size() >= MIN_MEMOIZED_COUNT && facts instanceof Started started
        ? started.selectFacts(key.get(), predicate)
        : FactList.selectItems(facts, predicate);
  }

  void add(IndexedFact fact) {
    facts.add(isSorted ? -1 - Collections.binarySearch(facts, fact) : facts.size(), fact);
    selections.forEach((_, selection) -> {
      if (selection.predicate().test(fact)) {
        selection.facts().add(fact);
      }
    });
  }

  void remove(IndexedFact fact) {
    int index = Collections.binarySearch(getSorted(), fact);
    if (index >= 0) {
      facts.remove(index);
      selections.forEach((_, selection) -> selection.facts().remove(fact));
    }
  }

  boolean isEmpty() {
    return facts.isEmpty();
  }

  /** Returns a view of the facts that have started, and schedules the next start. */
  List<IndexedFact> listStarted(EvaluationContext context) {
    var started = new Started(context.getNow());
    if (started.size() < facts.size()) {
      var _ = context.isBefore(facts.get(started.size()).start());
    }
    return started;
  }

  List<IndexedFact> getSorted() {
    if (!isSorted) {
      Collections.sort(facts);
      isSorted = true;
    }
    return facts;
  }

  private final class Started extends AbstractList<IndexedFact> implements RandomAccess {
    private final long now;
    private final int size;

    Started(long now) {
      this.now = now;
      size = countBefore(getSorted(), now + 1);
    }

    @Override
    public IndexedFact get(int index) {
      return facts.get(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
      return size;
    }

    List<IndexedFact> selectFacts(Object key, Predicate<IndexedFact> predicate) {
      Selection selection = selections.get(key);
      if (selection == null) {
        selection = new Selection(predicate, new SortedFacts());
        selection.facts().facts.addAll(FactList.selectItems(facts, predicate));
        selections = new HashMap<>(selections);
        selections.put(key, selection);
      }
      return selection.facts().new Started(now);
    }
  }
}
