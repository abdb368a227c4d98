package com.cireda.ledger.feeds.hl7;

import ca.uhn.hl7v2.parser.EncodingCharacters;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits a message into segments. It uses no grammar, because the fields read here have kept their
 * positions from version 2.3 to 2.8 while the grammars have not.
 */
final class MessageParser {
  private static final Pattern HEADER = Pattern.compile("MSH([^\\w\\s]|\\t)([^\\w\\s]{4})#?\\1");

  private static final Pattern SEGMENT_NAME = Pattern.compile("[A-Z][A-Z0-9]{2}");
  private static final Pattern OFFSET = Pattern.compile("\\d{10}[\\d.]*([+-]\\d{4})");

  /** Includes an hour by which the source's zone or its daylight saving time may be wrong. */
  private static final Duration CLOCK_SKEW_MAX = Duration.ofMinutes(90);

  /** The fields, by segment, whose times precede their message. */
  private static final Map<String, List<Integer>> PAST_TIME_FIELDS =
      Map.of(
          "EVN", List.of(2, 6),
          "ORC", List.of(9),
          "OBR", List.of(22),
          "OBX", List.of(14, 19),
          "RXD", List.of(3),
          "ZWM", List.of(1));

  private final @Nullable ZoneId sourceZone;

  MessageParser(@Nullable ZoneId sourceZone) {
    this.sourceZone = sourceZone;
  }

  List<Hl7Segment> parseSegments(String message) {
    Matcher header = HEADER.matcher(message);
    if (!header.lookingAt()) {
      throw new InvalidRecordException(
          "the message must start with MSH in upper case, a field separator and four encoding characters");
    }
    char separator = header.group(1).charAt(0);
    var encoding = new EncodingCharacters(separator, header.group(2));
    List<Hl7Segment> segments = new ArrayList<>();
    // An ADD segment continues the one before it.
    for (String line : splitSegments(message.replace("\rADD" + separator, ""), separator)) {
      if (line.equals("ADD")) {
        throw new InvalidRecordException(
            "segment " + segments.size() + " continues in another message; join the fragments");
      }
      String name = line.substring(0, Math.min(3, line.length()));
      if (!SEGMENT_NAME.matcher(name).matches()
          || (line.length() > 3 && line.charAt(3) != separator)) {
        throw new InvalidRecordException(
            "segment "
                + (segments.size() + 1)
                + " does not start with an upper-case segment name and '"
                + separator
                + "'");
      }
      var segment = SegmentFields.parseLine(line, encoding);
      segments.add(
          new Hl7Segment(
              name,
              segment,
              segments.isEmpty()
                  ? findZone(new Hl7Segment(name, segment, null))
                  : segments.getFirst().zone()));
    }
    return isWhollyInUtc(segments)
        ? segments.stream()
            .map(segment -> new Hl7Segment(segment.name(), segment.segment(), ZoneOffset.UTC))
            .toList()
        : segments;
  }

  /**
   * Whether MSH-7 is in UTC, and a past event would follow it only if the other times were in the
   * source's zone. An interface engine did then not stamp it alone.
   */
  private static boolean isWhollyInUtc(List<Hl7Segment> segments) {
    Hl7Segment header = segments.getFirst();
    if (!header.hasOffset(7) || header.hasNonZeroOffset(7)) {
      return false;
    }
    Instant limit = Times.toEndInstant(header.findTime(7).orElseThrow(), null).plus(CLOCK_SKEW_MAX);
    return hasEventAfter(segments, header.zone(), limit)
        && !hasEventAfter(segments, ZoneOffset.UTC, limit);
  }

  private static boolean hasEventAfter(
      List<Hl7Segment> segments, @Nullable ZoneId zone, Instant limit) {
    for (Hl7Segment segment : segments) {
      // An order without a result may have its planned time in OBR-7.
      List<Integer> fields =
          segment.name().equals("OBR") && Set.of("P", "F", "C").contains(segment.getCode(25))
              ? List.of(7, 22)
              : PAST_TIME_FIELDS.getOrDefault(segment.name(), List.of());
      for (int field : fields) {
        try {
          if (new Hl7Segment(segment.name(), segment.segment(), zone)
              .findTime(field)
              .filter(time -> !Times.isPartialDate(time) && Instant.parse(time).isAfter(limit))
              .isPresent()) {
            return true;
          }
        } catch (InvalidRecordException _) {
          // The segment's translation reports it.
        }
      }
    }
    return false;
  }

  /** Reads each line as a segment, in upper or lower case, and never fails. */
  static List<Hl7Segment> parseReadableSegments(String message) {
    Matcher header = HEADER.matcher(message);
    var encoding =
        header.find()
            ? new EncodingCharacters(header.group(1).charAt(0), header.group(2))
            : EncodingCharacters.defaultInstance();
    return message
        .lines()
        .map(String::trim)
        .filter(line -> line.length() > 3)
        .map(line ->
            new Hl7Segment(
                line.substring(0, 3).toUpperCase(Locale.ROOT),
                SegmentFields.parseLine(line, encoding),
                ZoneOffset.UTC))
        .toList();
  }

  /** After a note, a line without fields is the note's next line. */
  private static List<String> splitSegments(String message, char separator) {
    List<StringBuilder> segments = new ArrayList<>();
    for (String line : message.lines().toList()) {
      if (!segments.isEmpty()
          && line.indexOf(separator) < 0
          && !line.equals("ADD")
          && segments.getLast().indexOf("NTE" + separator) == 0) {
        segments.getLast().append(' ').append(line);
      } else {
        segments.add(new StringBuilder(line));
      }
    }
    return segments.stream().map(StringBuilder::toString).toList();
  }

  /** An offset in MSH-7 is the default of the whole message (HL7 v2.5.1, section 2.15.9.7). */
  private @Nullable ZoneId findZone(Hl7Segment header) {
    Matcher time = OFFSET.matcher(header.getText(7));
    if (!time.matches()) {
      return sourceZone;
    }
    Instant sentAt = Instant.parse(header.findTime(7).orElseThrow());
    ZoneOffset offset = ZoneOffset.of(time.group(1));
    // A zone also knows daylight saving time, and an interface engine may stamp MSH-7 in UTC.
    return sourceZone != null
            && (offset.equals(ZoneOffset.UTC)
                || sourceZone.getRules().getOffset(sentAt).equals(offset))
        ? sourceZone
        : offset;
  }
}
