package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.ResultValue;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Divides a fill's amount by a total daily dose, which HL7 defines in the dispensed unit. */
final class DailyDoses {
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

  private DailyDoses() {}

  /** Returns the days for which RXD-4 lasts at the daily dose in {@code field}, a CQ. */
  static Optional<Integer> findDaysSupply(Hl7Segment dispense, Hl7Segment segment, int field) {
    double amount = parseQuantity(dispense.getText(4));
    double dailyDose = parseQuantity(segment.getText(field));
    Set<String> doseUnits =
        normalizeUnits(segment.getText(field, 0, 2, 1), segment.getText(field, 0, 2, 2));
    Set<String> dispensedUnits = normalizeUnits(dispense.getText(5), dispense.getText(5, 2));
    boolean hasSameUnit =
        doseUnits.isEmpty()
            // Some senders state an order's daily dose in milligrams without saying so.
            ? segment.name().equals("RXD") || dailyDose < amount
            : !Collections.disjoint(
                doseUnits, dispensedUnits.isEmpty() ? Set.of(COUNT_UNIT) : dispensedUnits);
    return amount > 0 && dailyDose > 0 && hasSameUnit
        ? Optional.of((int) Math.ceil(amount / dailyDose))
        : Optional.empty();
  }

  /** Returns 0 unless {@code text} is a number. */
  static double parseQuantity(String text) {
    return ResultValue.parse(text).value() instanceof BigDecimal number ? number.doubleValue() : 0;
  }

  private static Set<String> normalizeUnits(String code, String text) {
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
