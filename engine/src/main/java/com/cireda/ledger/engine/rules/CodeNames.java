package com.cireda.ledger.engine.rules;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * The bundle's words for a fact whose source sent only a code.
 *
 * @param setTitles by value set index
 */
record CodeNames(Map<Integer, String> ingredientNames, Map<Integer, String> setTitles) {
  /** Returns the ingredients, or else the title of the first value set, or else empty text. */
  String findName(Classification classification) {
    var names = new LinkedHashSet<String>();
    boolean hasName = false;
    for (Integer rxcui : classification.ingredients()) {
      String name = ingredientNames.get(rxcui);
      hasName |= name != null;
      names.add(name == null ? "another ingredient" : name);
    }
    if (hasName) {
      String name = String.join(" / ", names);
      return Character.toUpperCase(name.charAt(0)) + name.substring(1);
    }
    BitSet sets = classification.sets();
    for (int index = sets.nextSetBit(0); index >= 0; index = sets.nextSetBit(index + 1)) {
      String title = setTitles.get(index);
      if (title != null) {
        return title;
      }
    }
    return "";
  }
}
