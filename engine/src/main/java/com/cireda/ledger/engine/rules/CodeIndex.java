package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.Classification.NO_SETS;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Maps a code or an ingredient to the indexes of the value sets that contain it. Immutable once
 * built: callers must not modify a result.
 */
final class CodeIndex {
  private final Map<String, SystemIndex> systems = new HashMap<>();
  private final Map<Integer, BitSet> setsByIngredient = new HashMap<>();

  CodeIndex(Collection<ValueSet> valueSets) {
    var setsByPattern = new HashMap<ValueSet.Pattern, BitSet>();
    for (ValueSet valueSet : valueSets) {
      for (var pattern : valueSet.patterns()) {
        setsByPattern.computeIfAbsent(pattern, _ -> new BitSet()).set(valueSet.index());
      }
      for (int ingredient : valueSet.ingredients()) {
        setsByIngredient.computeIfAbsent(ingredient, _ -> new BitSet()).set(valueSet.index());
      }
    }
    // Each pattern also gets the sets of its prefixes, so a lookup stops at its longest match.
    setsByPattern.forEach((pattern, ownSets) -> {
      var sets = (BitSet) ownSets.clone();
      for (int length = 1; length <= pattern.code().length(); length++) {
        var prefix =
            new ValueSet.Pattern(pattern.system(), pattern.code().substring(0, length), true);
        sets.or(setsByPattern.getOrDefault(prefix, ownSets));
      }
      systems.computeIfAbsent(pattern.system(), _ -> new SystemIndex()).addPattern(pattern, sets);
    });
  }

  /** {@code code} must be normalized as the value sets' patterns are. */
  BitSet findSets(String system, String code) {
    SystemIndex index = systems.get(system);
    return index == null ? NO_SETS : index.findSets(code);
  }

  boolean listsSystem(String system) {
    return systems.containsKey(system);
  }

  BitSet findIngredientSets(List<Integer> ingredients) {
    BitSet sets = NO_SETS;
    for (int index = 0; index < ingredients.size(); index++) {
      BitSet ingredientSets = setsByIngredient.getOrDefault(ingredients.get(index), NO_SETS);
      sets = Classification.uniteSets(sets, ingredientSets);
    }
    return sets;
  }

  private static final class SystemIndex {
    private final Map<String, BitSet> codes = new HashMap<>();
    private final Map<String, BitSet> prefixes = new HashMap<>();
    private final BitSet prefixLengths = new BitSet();

    void addPattern(ValueSet.Pattern pattern, BitSet sets) {
      (pattern.isPrefix() ? prefixes : codes).put(pattern.code(), sets);
      if (pattern.isPrefix()) {
        prefixLengths.set(pattern.code().length());
      }
    }

    BitSet findSets(String code) {
      BitSet sets = codes.get(code);
      for (int length = prefixLengths.previousSetBit(code.length());
          sets == null && length > 0;
          length = prefixLengths.previousSetBit(length - 1)) {
        sets = prefixes.get(code.substring(0, length));
      }
      return sets == null ? NO_SETS : sets;
    }
  }
}
