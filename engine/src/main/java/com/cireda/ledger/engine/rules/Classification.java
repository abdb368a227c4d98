package com.cireda.ledger.engine.rules;

import java.util.BitSet;
import java.util.List;

/**
 * What a fact's codings mean to one bundle. The bit sets hold value set indexes, and are never
 * modified.
 *
 * @param topicalSets those of {@code sets} that the fact is in only through a topical dose form
 * @param systemicFormSets those of {@code sets} that the fact is in through a systemic dose form
 * @param suggestedSets if not empty, the only further sets that an unclassified fact may belong to
 * @param ingredients RxCUIs
 * @param hasTopicalForm whether a coding is a product with a topical ingredient
 * @param unit normalized as the units of value sets are
 */
record Classification(
    Status status,
    BitSet sets,
    BitSet topicalSets,
    BitSet systemicFormSets,
    BitSet suggestedSets,
    List<Integer> ingredients,
    boolean hasTopicalForm,
    String unit) {
  static final BitSet NO_SETS = new BitSet(0);

  /** In ascending precedence among the codings of one fact. */
  enum Status {
    /** The fact may belong to any value set. */
    UNCLASSIFIED,
    /** Known to be no drug and no drug allergy. */
    IGNORED,
    CLASSIFIED
  }

  Classification withSuggestedSets(BitSet suggested) {
    return suggested.isEmpty()
        ? this
        : new Classification(
            Status.UNCLASSIFIED,
            sets,
            topicalSets,
            systemicFormSets,
            suggested,
            ingredients,
            hasTopicalForm,
            unit);
  }

  /** Returns the union, which may be one of the arguments. */
  static BitSet uniteSets(BitSet first, BitSet second) {
    if (first.isEmpty() || second.isEmpty()) {
      return first.isEmpty() ? second : first;
    }
    var union = (BitSet) first.clone();
    union.or(second);
    return union;
  }
}
