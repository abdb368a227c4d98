package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/** The value sets from which a bundle's rules select each type of fact. Immutable once compiled. */
final class SetUsage {
  private final Map<Fact.Type, BitSet> setsByType = new EnumMap<>(Fact.Type.class);

  void addSelection(BitSet sets, Fact.Type type) {
    setsByType.computeIfAbsent(getRepresentativeType(type), _ -> new BitSet()).or(sets);
  }

  BitSet getSets(Fact.Type type) {
    return setsByType.getOrDefault(getRepresentativeType(type), Classification.NO_SETS);
  }

  /** A code has one meaning in all medication facts, and one in all results. */
  private static Fact.Type getRepresentativeType(Fact.Type type) {
    if (IndexedFact.isMedication(type)) {
      return Fact.Type.MEDICATION_ORDER;
    }
    return IndexedFact.isResult(type) ? Fact.Type.LAB : type;
  }
}
