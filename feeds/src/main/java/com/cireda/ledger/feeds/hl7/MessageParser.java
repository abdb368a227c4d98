package com.cireda.ledger.feeds.hl7;

import ca.uhn.hl7v2.parser.EncodingCharacters;
import com.cireda.ledger.feeds.InvalidRecordException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
    return segments;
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
