package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.model.Fact;
import com.google.common.collect.Iterators;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of facts. It hashes a whole fact, which has some seventy fields, only if another
 * has the same record id.
 */
final class EvidenceSet extends AbstractSet<Fact> {
  private final Map<String, Fact> firstByRecordId = new LinkedHashMap<>();
  private final Set<Fact> others = new LinkedHashSet<>();

  EvidenceSet(Iterable<Fact> facts) {
    for (Fact fact : facts) {
      Fact first = firstByRecordId.putIfAbsent(fact.getRecordId(), fact);
      if (first != null && !first.equals(fact)) {
        others.add(fact);
      }
    }
  }

  static boolean haveSameFacts(List<Fact> first, List<Fact> second) {
    return new EvidenceSet(first).equals(new EvidenceSet(second));
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return element instanceof Fact fact
        && (fact.equals(firstByRecordId.get(fact.getRecordId()))
            || (!others.isEmpty() && others.contains(fact)));
  }

  @Override
  public Iterator<Fact> iterator() {
    return Iterators.unmodifiableIterator(
        Iterators.concat(firstByRecordId.values().iterator(), others.iterator()));
  }

  @Override
  public int size() {
    return firstByRecordId.size() + others.size();
  }
}
