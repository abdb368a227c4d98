package com.cireda.ledger.engine.rules;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Matches the usual spellings of units. */
final class Units {
  private static final String IGNORED_CHARACTERS = " \u00a0{}[]()^*_";

  /** Normalized names that are complete units, rather than misspellings of another. */
  private static final Pattern COMMON_UNIT =
      Pattern.compile(
          "([pnumk]|mc)?(g|mol|eq|iu|u|osm|kat)(/([dmu]?l|k?g|mol|24h))?|%|mmhg|(beats)?/min|bpm"
              + "|fl|(x?10e?[0-9]+|[km]|cells)?/(u?l|mm3|[hl]pf)|s|sec|[cm]?m|ini?|deg[fc]|cel"
              + "|kg/m2|mm/hr?|lb(s|av)?|ml/min(/1\\.73m2)?|inr|ratio|ph|score");

  private Units() {}

  /** Drops case, spaces and UCUM's punctuation, as in {@code mL/min/{1.73_m2}}. */
  static String normalizeName(String name) {
    var normalized = new StringBuilder(name.length());
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (IGNORED_CHARACTERS.indexOf(character) < 0) {
        normalized.append(
            switch (character) {
              case '²' -> '2';
              case ',' -> '.';
              case 'µ', 'μ' -> 'u';
              default -> Character.toLowerCase(character);
            });
      }
    }
    return normalized.toString();
  }

  static ValueSet.@Nullable Unit findUnit(List<ValueSet.Unit> units, String name) {
    for (ValueSet.Unit unit : units) {
      if (unit.name().equalsIgnoreCase(name)) {
        return unit;
      }
    }
    return null;
  }

  static boolean isCommon(String normalizedName) {
    return COMMON_UNIT.matcher(normalizedName).matches();
  }
}
