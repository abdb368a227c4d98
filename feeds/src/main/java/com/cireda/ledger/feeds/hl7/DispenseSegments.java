package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.ResultValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Translates RXD segments. */
final class DispenseSegments {
  private DispenseSegments() {}

  static void translateDispense(
      Hl7Segment dispense, List<Hl7Segment> following, MessageContext context) {
    Hl7Segment order = context.getSegment("ORC");
    Coding drug = dispense.getCoding(2);
    String filledAt =
        dispense
            .findTime(3)
            .orElseThrow(() -> new InvalidRecordException("RXD-3 (dispense time) is blank"));
    // Refills may repeat RXD-1, and one prescription number may cover several drugs.
    String recordId =
        String.join(
            "/",
            "RXD",
            dispense.requireText(7, "prescription number"),
            dispense.getText(1),
            drug.code(),
            dispense.getText(3).substring(0, Math.min(8, dispense.getText(3).length())));
    String revisedAt = order.findTime(9).orElseGet(context::getRecordedTime);
    if (Set.of("CA", "OC", "CR").contains(order.getCode(1)) || order.getCode(5).equals("CA")) {
      context.translation.addObservation(
          Observation.ofRetraction(
              context.getPatientId(), recordId, context.toRevision(0, revisedAt, 2)));
      return;
    }
    int rank = Set.of("XO", "XX", "XR").contains(order.getCode(1)) ? 1 : 0;
    Observation.Builder fact =
        drug.startObservation(
                "medicationDispense",
                context.getPatientId(),
                recordId,
                context.toRevision(0, revisedAt, rank))
            .validFrom(filledAt)
            .daysSupply(findDaysSupply(dispense, context.getSegment("TQ1")));
    Hl7Segment route =
        following.stream()
            .takeWhile(segment -> !Set.of("ORC", "RXD").contains(segment.name()))
            .filter(segment -> segment.name().equals("RXR"))
            .findFirst()
            .orElse(context.getSegment("RXR"));
    if (route.getCode(1).equals("TP")) {
      fact.qualifier(Qualifiers.TOPICAL);
    }
    context.translation.addObservation(fact.build());
  }

  /**
   * RXD has no days' supply: it is the amount over the daily dose, or else the order's duration.
   */
  private static @Nullable Integer findDaysSupply(Hl7Segment dispense, Hl7Segment timing) {
    double amount = parseQuantity(dispense.getText(4));
    double dailyDose = parseQuantity(dispense.getText(12));
    // RXD-12 is defined in the dispensed units.
    String doseUnit = dispense.getText(12, 2);
    if (amount > 0
        && dailyDose > 0
        && (doseUnit.isEmpty() || doseUnit.equalsIgnoreCase(dispense.getText(5)))) {
      return (int) Math.ceil(amount / dailyDose);
    }
    double duration = parseQuantity(timing.getText(6));
    return duration > 0 && timing.getText(6, 2).matches("(?i)d|days?")
        ? Integer.valueOf((int) Math.ceil(duration))
        : null;
  }

  private static double parseQuantity(String text) {
    return ResultValue.parse(text).value() instanceof BigDecimal number ? number.doubleValue() : 0;
  }
}
