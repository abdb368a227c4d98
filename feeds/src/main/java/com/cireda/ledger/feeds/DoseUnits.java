package com.cireda.ledger.feeds;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the unit of a dose with that of a dispensed amount. */
public final class DoseUnits {
  private static final String COUNT_UNIT = "each";

  /** A pattern for the spellings of each unit, in the singular. The lists are model-selected. */
  private static final Map<String, String> SPELLINGS =
      Map.of(
          COUNT_UNIT,
          "ea|tab|tbl|tablet|cap|capsule",
          "ml",
          "cc|millilit(er|re)",
          "g",
          "gm|gram",
          "mg",
          "milligram",
          "unit",
          "u|iu",
          "patch",
          "patche");

  private DoseUnits() {}

  /** Takes results of {@link #normalizeUnits}. A dispensed amount without a unit is a count. */
  public static boolean isDispensedUnit(Set<String> doseUnits, Set<String> dispensedUnits) {
    return !Collections.disjoint(
        doseUnits, dispensedUnits.isEmpty() ? Set.of(COUNT_UNIT) : dispensedUnits);
  }

  public static Set<String> normalizeUnits(String code, String text) {
    return Stream.of(code, text)
        .filter(unit -> !unit.isEmpty())
        .map(unit ->
            unit.toLowerCase(Locale.ROOT).replaceAll("[\\[\\]{}().]", "").replaceFirst("s$", ""))
        .map(unit ->
            SPELLINGS.entrySet().stream()
                .filter(spellings -> unit.matches(spellings.getValue()))
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(unit))
        .collect(Collectors.toSet());
  }
}
