package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import java.util.BitSet;

/**
 * Value sets as the bits of a {@code long}, which several may share. A new fact can change an
 * assessment only if the two have a bit in common. Evaluations store their bits, so the mapping is
 * part of the storage format.
 */
public final class SetBits {
  public static final long ALL = -1;

  /** Of a fact that may belong to any set, and of every assessment. */
  static final long UNKNOWN_CODE = 1L << 63;

  /** The drugs among all drugs and allergies. */
  static final long ANY_DRUG = 1L << 62;

  /** Substances are hashed to the bits from this one up, which most bundles leave unused. */
  private static final int FIRST_SUBSTANCE_INDEX = 46;

  private SetBits() {}

  /** Returns bits that two facts have in common if they share a code or an ingredient. */
  static long ofSubstances(IndexedFact fact) {
    long bits = ofSubstance(fact.getCode().code());
    for (int ingredient : fact.classification().ingredients()) {
      bits |= ofSubstance(Integer.toString(ingredient));
    }
    return bits;
  }

  private static long ofSubstance(String code) {
    return 1L
        << (FIRST_SUBSTANCE_INDEX + Keys.getSlot(code.hashCode(), 62 - FIRST_SUBSTANCE_INDEX));
  }

  static long ofSet(int setIndex) {
    return 1L << (setIndex % 62);
  }

  /** Returns the bits of a relevant fact. */
  static long ofFact(Fact fact, Classification classification) {
    var indexed = IndexedFact.of(fact, 0, DateBound.WIDEST, classification);
    if (indexed.hasUnknownCode()) {
      return UNKNOWN_CODE;
    }
    long bits = 0;
    if (ValueSet.isDrugOrAllergy(fact)) {
      bits =
          IndexedFact.isMedication(fact.getType())
              ? ANY_DRUG | ofSubstances(indexed)
              : ofSet(ValueSet.DRUGS_AND_ALLERGIES_INDEX);
    }
    BitSet sets = classification.sets();
    for (int index = sets.nextSetBit(0); index >= 0; index = sets.nextSetBit(index + 1)) {
      bits |= ofSet(index);
    }
    return bits;
  }
}
