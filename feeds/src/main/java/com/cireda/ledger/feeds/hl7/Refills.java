package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.ResultValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The refills that an order allows. {@code count} is 0 if they are {@code unlimited}. */
record Refills(int count, boolean unlimited) {
  private static final Refills NONE = new Refills(0, false);
  private static final int COUNT_MAX = 999;
  private static final List<String> NUMBER_WORDS =
      List.of("ZERO ONE TWO THREE FOUR FIVE SIX SEVEN EIGHT NINE TEN ELEVEN TWELVE".split(" "));

  /** Takes the first that {@code segments} state of RXE-12, RXE-16 with RXE-17, and RXO-13. */
  static Refills readRefills(List<Hl7Segment> segments) {
    Hl7Segment encoded = findLast(segments, "RXE");
    if (isStated(encoded, 12)) {
      return parseField(encoded, 12);
    }
    if (isStated(encoded, 16)) {
      Refills remaining = parseField(encoded, 16);
      return remaining.unlimited
          ? remaining
          : new Refills(
              Math.min(COUNT_MAX, remaining.count + parseField(encoded, 17).count), false);
    }
    return parseField(findLast(segments, "RXO"), 13);
  }

  /** As {@link #readRefills}, without RXE-17. */
  static Refills readUndispensed(List<Hl7Segment> segments) {
    Hl7Segment encoded = findLast(segments, "RXE");
    return !isStated(encoded, 12) && isStated(encoded, 16)
        ? parseField(encoded, 16)
        : readRefills(segments);
  }

  /** As {@link #readRefills}, for a message that must take effect even if they are unreadable. */
  static Refills readRefillsOrNone(List<Hl7Segment> segments) {
    try {
      return readRefills(segments);
    } catch (InvalidRecordException _) {
      return NONE;
    }
  }

  boolean hasAny() {
    return unlimited || count > 0;
  }

  private static boolean isStated(Hl7Segment segment, int field) {
    return !segment.getText(field).matches("(?i)(N/?A)?");
  }

  private static Refills parseField(Hl7Segment segment, int field) {
    String text = segment.getText(field).toUpperCase(Locale.ROOT);
    String count = text.replaceFirst("(?<=\\w) ?(REFILLS?|RF)$", "");
    if (NUMBER_WORDS.contains(count)) {
      return new Refills(NUMBER_WORDS.indexOf(count), false);
    }
    if (!isStated(segment, field) || Set.of("NO", "NONE", "NR").contains(count)) {
      return NONE;
    }
    if (count.equals("PRN") || count.equals("AS NEEDED")) {
      return new Refills(0, true);
    }
    if (ResultValue.parse(count).value() instanceof BigDecimal number && number.signum() >= 0) {
      return new Refills((int) Math.min(COUNT_MAX, Math.ceil(number.doubleValue())), false);
    }
    throw new InvalidRecordException(
        "%s-%d (refills) is '%s'; expected a number or PRN".formatted(segment.name(), field, text));
  }

  private static Hl7Segment findLast(List<Hl7Segment> segments, String name) {
    return segments.reversed().stream()
        .filter(segment -> segment.name().equals(name))
        .findFirst()
        .orElse(new Hl7Segment(name, null, null));
  }
}
