package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.InvalidRecordException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** What ORC-1 (table 0119) and ORC-5 (table 0038) say about a medication order. */
enum OrderControl {
  NEW("NW"),
  /** Starts an order that continues another. */
  SUCCESSOR("RO CH PY"),
  ACTIVE("AF FU NA OE OF OK OP OR PA RE RL SC SN SR UC UD UH UM XO XR XX"),
  /** A request or a refusal, which leaves the order as it is. */
  UNCHANGED("DF LI MC RF RR SS UF UN UR"),
  COMPLETED(""),
  STOPPED("DC DR HD HR OD OH RP RQ RU"),
  CANCELLED("CA CR OC");

  private final String controlCodes;

  OrderControl(String controlCodes) {
    this.controlCodes = controlCodes;
  }

  /** Whether {@code order} only acknowledges, numbers or refers to an order, without a status. */
  static boolean isMention(Hl7Segment order) {
    return List.of("NA", "OK", "RE", "SN").contains(order.getCode(1)) && order.getCode(5).isEmpty();
  }

  /** Whether ORC-1 or ORC-5 cancels {@code order}, whatever the other has. */
  static boolean isCancellation(Hl7Segment order) {
    return List.of(CANCELLED.controlCodes.split(" ")).contains(order.getCode(1))
        || order.getCode(5).equals("CA");
  }

  /** Of the two fields, the one that ends the order more firmly decides. */
  static OrderControl readControl(Hl7Segment order) {
    String code = order.getCode(1);
    OrderControl byStatus =
        switch (order.getCode(5)) {
          case "", "A", "IP", "SC" -> NEW;
          case "CM" -> COMPLETED;
          case "DC", "HD", "RP" -> STOPPED;
          case "CA" -> CANCELLED;
          default -> null;
        };
    OrderControl byCode =
        code.isEmpty()
            ? ACTIVE
            : Arrays.stream(values())
                .filter(control -> List.of(control.controlCodes.split(" ")).contains(code))
                .findFirst()
                .or(() -> Optional.ofNullable(byStatus).filter(CANCELLED::equals))
                .orElseThrow(() ->
                    new InvalidRecordException(
                        "ORC-1 '" + code + "' does not say whether the order is in effect"));
    if (byStatus == null && byCode.compareTo(STOPPED) < 0) {
      throw new InvalidRecordException(
          "ORC-5 '"
              + order.getCode(5)
              + "' is none of the order statuses A, CA, CM, DC, HD, IP, RP and SC");
    }
    return byStatus != null && byStatus.compareTo(byCode) > 0 ? byStatus : byCode;
  }
}
