package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.DoseUnits;
import com.cireda.ledger.feeds.ResultValue;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.Set;

/** Divides a fill's amount by a total daily dose, which HL7 defines in the dispensed unit. */
final class DailyDoses {
  private DailyDoses() {}

  /** Returns the days for which RXD-4 lasts at the daily dose in {@code field}, a CQ. */
  static Optional<Integer> findDaysSupply(Hl7Segment dispense, Hl7Segment segment, int field) {
    double amount = parseQuantity(dispense.getText(4));
    double dailyDose = parseQuantity(segment.getText(field));
    Set<String> doseUnits =
        DoseUnits.normalizeUnits(segment.getText(field, 0, 2, 1), segment.getText(field, 0, 2, 2));
    Set<String> dispensedUnits =
        DoseUnits.normalizeUnits(dispense.getText(5), dispense.getText(5, 2));
    boolean hasSameUnit =
        doseUnits.isEmpty()
            ? segment.name().equals("RXD")
                || (dailyDose < amount && excludesGiveUnit(segment, dailyDose, dispensedUnits))
            : DoseUnits.isDispensedUnit(doseUnits, dispensedUnits);
    return amount > 0 && dailyDose > 0 && hasSameUnit
        ? Optional.of((int) Math.ceil(amount / dailyDose))
        : Optional.empty();
  }

  /**
   * Some senders state RXE-19 in the unit of RXE-5, such as milligrams, without saying so. That is
   * harmless if it is the dispensed unit, and impossible if {@code dailyDose} is below one dose.
   */
  private static boolean excludesGiveUnit(
      Hl7Segment order, double dailyDose, Set<String> dispensedUnits) {
    return dailyDose < parseQuantity(order.getText(3))
        || DoseUnits.isDispensedUnit(
            DoseUnits.normalizeUnits(order.getText(5), order.getText(5, 2)), dispensedUnits);
  }

  /** Returns 0 unless {@code text} is a number. */
  static double parseQuantity(String text) {
    return ResultValue.parse(text).value() instanceof BigDecimal number ? number.doubleValue() : 0;
  }
}
