package com.cireda.ledger.core.rules;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The bundle's words for a fact whose source sent only a code.
 *
 * @param setTitles by value set index
 */
record CodeNames(Map<Integer, String> ingredientNames, Map<Integer, String> setTitles) {
  /** Returns the ingredients, or else the title of the first value set, or else empty text. */
  String findName(Classification classification) {
    List<Integer> ingredients = classification.ingredients();
    if (ingredients.stream().anyMatch(ingredientNames::containsKey)) {
      String name =
          ingredients.stream()
              .map(rxcui -> ingredientNames.getOrDefault(rxcui, "another ingredient"))
              .distinct()
              .collect(Collectors.joining(" / "));
      return Character.toUpperCase(name.charAt(0)) + name.substring(1);
    }
    return classification.sets().stream()
        .filter(setTitles::containsKey)
        .mapToObj(setTitles::get)
        .findFirst()
        .orElse("");
  }
}
