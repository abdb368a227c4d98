package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.ResultValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates medication orders and fills. */
final class PharmacySegments {
  private PharmacySegments() {}

  /**
   * The order's control code and status are in ORC, and its drug in the RXE or RXO that follows.
   */
  static void translateOrder(Hl7Segment order, List<Hl7Segment> following, MessageContext context) {
    Hl7Segment encoded = findInGroup(following, "RXE");
    Hl7Segment requested = findInGroup(following, "RXO");
    int idField = order.getText(2).isEmpty() ? 3 : 2;
    String orderId = MessageContext.getFirstNonEmpty(order.getText(idField), encoded.getText(15));
    if (orderId.isEmpty()) {
      throw new InvalidRecordException("ORC-2, ORC-3 and RXE-15 (order number) are blank");
    }
    String recordId = "RXE/" + orderId;
    Observation.Namespace namespace = context.getNamespace(order.getNamespace(idField));
    // Some senders repeat the order's first ORC-9 in each change, so the message's time decides.
    String revisedAt = context.getRecordedTime();
    boolean ended =
        Set.of("DC", "OD", "DR", "HD", "OH", "HR", "RP", "RU", "RQ").contains(order.getCode(1))
            || Set.of("DC", "HD", "RP").contains(order.getCode(5));
    boolean hasDrug = encoded.segment() != null || requested.segment() != null;
    if (isCancelled(order) || (ended && !hasDrug)) {
      context.translation.addObservation(
          Observation.builder(context.getPatientId(), recordId, context.toRevision(1, revisedAt, 2))
              .status("retracted")
              .namespace(namespace)
              .build());
      return;
    }
    Hl7Segment timing = findInGroup(following, "TQ1");
    String effectiveAt = order.findTime(15).or(() -> order.findTime(9)).orElse(revisedAt);
    String start =
        timing
            .findTime(7)
            .or(() -> encoded.findTime(1, 4))
            .or(() -> order.findTime(7, 4))
            .orElse(effectiveAt);
    String end =
        timing
            .findTime(8)
            .or(() -> encoded.findTime(1, 5))
            .or(() -> order.findTime(7, 5))
            .orElse(null);
    if (ended && (end == null || context.toSecond(effectiveAt) < context.toSecond(end))) {
      end = context.toSecond(effectiveAt) < context.toSecond(start) ? start : effectiveAt;
    }
    // A resent new order, whose MSH-7 is later, must not undo a change.
    int tier = order.getCode(1).equals("NW") && !ended ? 0 : 1;
    Observation.Builder fact =
        (encoded.segment() == null && requested.segment() != null
                ? requested.getCoding(1)
                : encoded.getCoding(2))
            .startObservation(
                "medicationOrder",
                context.getPatientId(),
                recordId,
                context.toRevision(tier, revisedAt, ended ? 1 : 0))
            .namespace(namespace)
            .validFrom(start)
            .validTo(end);
    addWithRoute(fact, following, context);
  }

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
    Observation.Namespace namespace =
        context.getNamespace(
            MessageContext.getFirstNonEmpty(
                dispense.getNamespace(7), dispense.getCode(30), order.getNamespace(3)));
    if (isCancelled(order)) {
      context.translation.addObservation(
          Observation.builder(context.getPatientId(), recordId, context.toRevision(0, revisedAt, 2))
              .status("retracted")
              .namespace(namespace)
              .build());
      return;
    }
    if (ResultValue.parse(dispense.getText(4)).value() instanceof BigDecimal amount
        && amount.signum() <= 0) {
      throw new InvalidRecordException(
          "RXD-4 (amount) is "
              + amount
              + ", which may reverse all or part of a fill; send a reversal with ORC-1 CA");
    }
    int rank = Set.of("XO", "XX", "XR").contains(order.getCode(1)) ? 1 : 0;
    Observation.Builder fact =
        drug.startObservation(
                "medicationDispense",
                context.getPatientId(),
                recordId,
                context.toRevision(0, revisedAt, rank))
            .namespace(namespace)
            .validFrom(filledAt)
            .daysSupply(findDaysSupply(dispense, context.getSegment("TQ1")));
    addWithRoute(fact, following, context);
  }

  private static boolean isCancelled(Hl7Segment order) {
    return Set.of("CA", "OC", "CR").contains(order.getCode(1)) || order.getCode(5).equals("CA");
  }

  private static void addWithRoute(
      Observation.Builder fact, List<Hl7Segment> following, MessageContext context) {
    List<Hl7Segment> routes = listInGroup(following, "RXR");
    if (routes.isEmpty()) {
      routes = List.of(context.getSegment("RXR"));
    }
    boolean topical =
        routes.stream()
            .allMatch(route ->
                IntStream.of(1, 2, 4, 5)
                    .anyMatch(component -> Qualifiers.isTopicalRoute(route.getText(1, component))));
    if (context.translation.chooseReading(topical, routes.getFirst().getCode(1).equals("TP"))) {
      fact.qualifier(Qualifiers.TOPICAL);
    }
    context.translation.addObservation(fact.build());
  }

  private static List<Hl7Segment> listInGroup(List<Hl7Segment> following, String name) {
    return following.stream()
        .takeWhile(segment -> !Set.of("PID", "ORC", "RXD").contains(segment.name()))
        .filter(segment -> segment.name().equals(name))
        .toList();
  }

  /** Returns the group's last segment of that name, or an empty one. */
  private static Hl7Segment findInGroup(List<Hl7Segment> following, String name) {
    List<Hl7Segment> segments = listInGroup(following, name);
    return segments.isEmpty() ? new Hl7Segment(name, null, null) : segments.getLast();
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
