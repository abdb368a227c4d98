package com.cireda.ledger.cli.records;

import com.cireda.ledger.cli.records.Event.Action;
import com.cireda.ledger.cli.records.RecordModel.State;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats a record's state as an HL7 v2 message. */
final class Hl7Inputs {
  private Hl7Inputs() {}

  static String formatVisit(State state) {
    String trigger =
        switch (state.action()) {
          case ISSUE -> "A01";
          case CHANGE -> "A08";
          case END -> "A03";
          case RESUME -> "A13";
          case WITHDRAW -> "A11";
        };
    return formatMessage(
        state.time(),
        "ADT^" + trigger,
        formatSegment(
            "PV1",
            Map.of(
                2,
                "EIO".charAt(state.variant()),
                19,
                "$number",
                44,
                formatTime(state.start()),
                45,
                state.end().map(Hl7Inputs::formatTime).orElse(""))));
  }

  /** A change or a withdrawal is sometimes sent as a whole list, in AL1. */
  static String formatAllergy(State state) {
    String allergen = RecordKind.PENICILLIN + "^Penicillin G^RXNORM";
    boolean isWithdrawal = state.action() == Action.WITHDRAW;
    if (state.style() % 2 == 0 && (isWithdrawal || state.action() == Action.CHANGE)) {
      return formatMessage(
          state.time(), "ADT^A08", "AL1|1|DA|" + (isWithdrawal ? "NKDA" : allergen));
    }
    String actionCode =
        switch (state.action()) {
          case ISSUE -> "A";
          case CHANGE, END, RESUME -> "U";
          case WITHDRAW -> "D";
        };
    return formatMessage(
        state.time(),
        "ADT^A60",
        formatSegment(
            "IAM",
            Map.of(
                1,
                1,
                2,
                "DA",
                3,
                allergen,
                6,
                actionCode,
                7,
                "$number-" + state.issueCount(),
                17,
                state.end().isPresent() ? "I" : "")));
  }

  static String formatOrder(State state) {
    String controlCode =
        switch (state.action()) {
          case ISSUE -> "NW";
          case CHANGE -> "XO";
          case END -> "HD";
          case RESUME -> "RL";
          case WITHDRAW -> "CA";
        };
    String details =
        state.action() == Action.WITHDRAW && state.style() % 2 == 0
            ? ""
            : "\rRXE||%s^^RXNORM\rTQ1|||||||%s"
                .formatted(RecordKind.getDrug(state), formatTime(state.start()));
    return formatMessage(state.time(), "RDE^O11", "ORC|" + controlCode + "|$number" + details);
  }

  static String formatResult(State state) {
    String status =
        switch (state.action()) {
          case ISSUE -> "F";
          case WITHDRAW -> "D";
          default -> "C";
        };
    String code = RecordKind.EGFR + "^eGFR^LN";
    String request =
        formatSegment(
            "OBR",
            Map.of(
                3, "$number", 4, code, 7, formatTime(state.start()), 22, formatTime(state.time())));
    String result =
        "OBX|1|NM|%s||%d|mL/min|||||%s".formatted(code, RecordKind.getValue(state), status);
    return formatMessage(state.time(), "ORU^R01", request + "\r" + result);
  }

  /**
   * Formats a potassium that is sent {@code delayHours} after its draw.
   *
   * @param resultStatus OBX-11, or empty text for a message without OBX
   */
  static String formatDraw(
      int numberField,
      Instant drawnAt,
      int delayHours,
      String orderStatus,
      String resultStatus,
      int value) {
    Instant sentAt = drawnAt.plus(Duration.ofHours(delayHours));
    String request =
        formatSegment(
            "OBR",
            Map.of(
                numberField,
                "n$patient",
                7,
                formatTime(drawnAt),
                22,
                formatTime(sentAt),
                25,
                orderStatus));
    return formatMessage(
        sentAt,
        "ORU^R01",
        resultStatus.isEmpty()
            ? request
            : request + "\rOBX|1|NM|K||%d||||||%s".formatted(value, resultStatus));
  }

  static String formatMerge(Instant time, String retiredId, String survivorId) {
    return formatMessage(time, "ADT^A40", "MRG|" + retiredId).replace("$patient", survivorId);
  }

  private static String formatMessage(Instant time, String type, String segments) {
    return "MSH|^~\\&|APP|EAST|||%s||%s|%x|P|2.5.1\rPID|1||$patient\r%s\r"
        .formatted(formatTime(time), type, (time + segments).hashCode(), segments);
  }

  private static String formatSegment(String name, Map<Integer, Object> fields) {
    return IntStream.rangeClosed(1, Collections.max(fields.keySet()))
        .mapToObj(number -> fields.getOrDefault(number, "").toString())
        .collect(Collectors.joining("|", name + "|", ""));
  }

  private static String formatTime(Instant time) {
    return time.toString().replaceAll("\\D", "");
  }
}
