package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.model.Fact;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the classifications of first codings, since a few thousand codes make up
 * most rows. Entries are immutable, so threads share it without locks, and a race costs only a
 * miss.
 */
final class ClassificationCache {
  private static final int SLOT_COUNT = 1 << 14;

  private record Entry(
      String code,
      String system,
      String unit,
      String display,
      int type,
      @Nullable LocalCodes localCodes,
      Classification classification) {}

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  @Nullable Classification find(Fact fact, @Nullable LocalCodes localCodes) {
    Entry entry = entries[getSlot(fact)];
    return entry != null
            && entry.type == fact.getTypeValue()
            && entry.localCodes == localCodes
            && entry.code.equals(fact.getCode())
            && entry.system.equals(fact.getSystem())
            && entry.unit.equals(fact.getUnit())
            && entry.display.equals(getKeyDisplay(fact))
        ? entry.classification
        : null;
  }

  void put(Fact fact, @Nullable LocalCodes localCodes, Classification classification) {
    if (getKeyDisplay(fact).length() > Keywords.MAX_TEXT_LENGTH) {
      return;
    }
    entries[getSlot(fact)] =
        new Entry(
            fact.getCode(),
            fact.getSystem(),
            fact.getUnit(),
            getKeyDisplay(fact),
            fact.getTypeValue(),
            localCodes,
            classification);
  }

  /** The display of a drug or an allergy does not affect its classification. */
  private static String getKeyDisplay(Fact fact) {
    return ValueSet.isDrugOrAllergy(fact) ? "" : fact.getDisplay();
  }

  private static int getSlot(Fact fact) {
    int variant =
        (fact.getSystem().length() + fact.getUnit().length() + getKeyDisplay(fact).length()) * 16
            + fact.getTypeValue();
    return Keys.getSlot(fact.getCode().hashCode() ^ (variant << 20), SLOT_COUNT);
  }
}
