package com.cireda.ledger.feeds.hl7;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/**
 * The replies to one message, in original or enhanced mode (HL7 v2.5.1, sections 2.9.2 and 2.9.3).
 * They are built from the raw header, because a message that cannot be parsed also needs an answer.
 */
final class Acknowledgements {
  enum Outcome {
    SAVED("AA"),
    QUARANTINED("AE"),
    NOT_SAVED("AR");

    private final String applicationCode;

    Outcome(String applicationCode) {
      this.applicationCode = applicationCode;
    }
  }

  /** The length of MSA-3. */
  private static final int TEXT_MESSAGE_LENGTH_MAX = 80;

  private static final int LAST_FIELD = 16;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmssxx", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final String separator;
  private final String componentSeparator;
  private final String[] fields;

  Acknowledgements(String frame) {
    String header =
        frame
            .substring(Math.max(0, frame.indexOf("MSH")))
            .lines()
            .findFirst()
            .filter(line -> line.startsWith("MSH") && line.length() > 8)
            .orElse("MSH|^~\\&|");
    separator = header.substring(3, 4);
    componentSeparator = header.substring(4, 5);
    fields = (header + separator.repeat(LAST_FIELD)).split(Pattern.quote(separator), -1);
  }

  /** Whether some outcome gets a reply. */
  boolean isAnyRequested() {
    return !isEnhancedMode() || !getCondition(15).equals("NE") || !getCondition(16).equals("NE");
  }

  /** Whether the sender can tell a saved message from one that was lost. */
  boolean isSuccessAnswered() {
    return !isEnhancedMode() || isRequested(15, true) || isRequested(16, true);
  }

  List<String> formatReplies(Outcome outcome, String cause) {
    if (!isEnhancedMode()) {
      return List.of(formatReply(outcome.applicationCode, cause, false));
    }
    // A quarantined message is in safe storage, so the sender must not resend it.
    boolean stored = outcome != Outcome.NOT_SAVED;
    List<String> replies = new ArrayList<>();
    if (isRequested(15, stored)) {
      replies.add(stored ? formatReply("CA", "", false) : formatReply("CE", cause, false));
    }
    if ((stored || replies.isEmpty()) && isRequested(16, outcome == Outcome.SAVED)) {
      replies.add(formatReply(outcome.applicationCode, cause, true));
    }
    return replies;
  }

  private boolean isEnhancedMode() {
    return !getCode(15).isEmpty() || !getCode(16).isEmpty();
  }

  /** Table 0155. An unknown value counts as AL. */
  private boolean isRequested(int field, boolean succeeded) {
    return switch (getCondition(field)) {
      case "NE" -> false;
      case "ER" -> !succeeded;
      case "SU" -> succeeded;
      default -> true;
    };
  }

  private String getCondition(int field) {
    return MessageContext.getFirstNonEmpty(getCode(field), "NE");
  }

  private String getCode(int field) {
    return getField(field).replace("\"\"", "").strip().toUpperCase(Locale.ROOT);
  }

  /** MSH-1 is the separator itself. */
  private String getField(int field) {
    return fields[field - 1];
  }

  /** A reply that {@code startsExchange} states in MSH-15 that it needs no acknowledgement. */
  private String formatReply(String code, String cause, boolean startsExchange) {
    String event =
        (getField(9) + componentSeparator).split(Pattern.quote(componentSeparator), -1)[1];
    String version = MessageContext.getFirstNonEmpty(getField(12), "2.5.1");
    // MSH-9 has a third component, the message structure, since version 2.3.1.
    String structure = version.compareTo("2.3.1") >= 0 ? componentSeparator + "ACK" : "";
    String text = cause.replaceAll("[^\\w ,.:'()-]", " ").replace(separator, " ");
    String reply =
        formatSegment(
                "MSH",
                getField(2),
                getField(5),
                getField(6),
                getField(3),
                getField(4),
                TIME.format(Instant.now()),
                "",
                "ACK" + componentSeparator + event + structure,
                HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()),
                MessageContext.getFirstNonEmpty(getField(11), "P"),
                startsExchange ? String.join(separator, version, "", "", "NE") : version)
            + formatSegment(
                "MSA",
                code,
                getField(10),
                text.substring(0, Math.min(text.length(), TEXT_MESSAGE_LENGTH_MAX)));
    // Since version 2.5 the cause belongs in ERR; code 207 is an application error.
    return text.isEmpty() || version.compareTo("2.5") < 0
        ? reply
        : reply
            + formatSegment(
                "ERR",
                "",
                "",
                String.join(componentSeparator, "207", "", "HL70357"),
                "E",
                "",
                "",
                text);
  }

  private String formatSegment(String... values) {
    return String.join(separator, values) + "\r";
  }
}
