package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the fields of a segment. An absent field, and the HL7 null, read as an empty string. */
record Hl7Segment(String name, @Nullable SegmentFields segment, @Nullable ZoneId zone) {
  private static final String NULL = "\"\"";
  private static final Pattern TIME =
      Pattern.compile(
          "(\\d{4})(\\d\\d)?(\\d\\d)?(\\d\\d)?(\\d\\d)?(\\d\\d)?(\\.\\d{1,6})?([+-]\\d{4})?");

  String getText(int field) {
    return getText(field, 0, 1);
  }

  String getText(int field, int component) {
    return getText(field, 0, component);
  }

  String getText(int field, int repetition, int component) {
    return getText(field, repetition, component, 1);
  }

  String getText(int field, int repetition, int component, int subcomponent) {
    String value = getRawText(field, repetition, component, subcomponent);
    return value.equals(NULL) ? "" : value;
  }

  /** Returns a component that has no parts, so that an unescaped ampersand is a character. */
  String getFreeText(int field, int repetition, int component) {
    return getText(field, repetition, component, 0);
  }

  /** As {@link #getFreeText(int, int, int)}, for a field without components. */
  String getFreeText(int field, int repetition) {
    return getFreeText(field, repetition, 0);
  }

  /** Returns the text of a coded field, or else its code. Many senders put the text there. */
  String getCodedText(int field, int repetition) {
    return MessageContext.getFirstNonEmpty(
        getFreeText(field, repetition, 2), getFreeText(field, repetition, 1));
  }

  /** Returns {@link #getCodedText} of each repetition. */
  Stream<String> streamCodedTexts(int field) {
    return IntStream.range(0, countRepetitions(field))
        .mapToObj(repetition -> getCodedText(field, repetition));
  }

  /** Whether the field tells the receiver to delete its value. */
  boolean isNull(int field) {
    return getRawText(field, 0, 1, 1).equals(NULL);
  }

  private String getRawText(int field, int repetition, int component, int subcomponent) {
    return segment == null
        ? ""
        : segment.getValue(field, repetition, component, subcomponent).strip();
  }

  int countRepetitions(int field) {
    return segment == null ? 0 : segment.countRepetitions(field);
  }

  /** Returns the first component of each repetition. */
  Stream<String> streamRepetitions(int field) {
    return IntStream.range(0, countRepetitions(field))
        .mapToObj(repetition -> getText(field, repetition, 1));
  }

  /** Returns a table value in upper case. */
  String getCode(int field) {
    return getText(field).toUpperCase(Locale.ROOT);
  }

  String requireText(int field, String meaning) {
    String value = getText(field);
    if (value.isEmpty()) {
      throw new InvalidRecordException("%s-%d (%s) is blank".formatted(name, field, meaning));
    }
    return value;
  }

  Optional<Coding> findCoding(int field) {
    return (getText(field) + getText(field, 2) + getText(field, 4)).isEmpty()
        ? Optional.empty()
        : Optional.of(getCoding(field));
  }

  Coding getCoding(int field) {
    return getCoding(field, "", "");
  }

  /** Reads the codings of a CE or CWE field, which older versions describe in other fields. */
  Coding getCoding(int field, String defaultSystem, String defaultText) {
    return readCodings(field, defaultSystem, defaultText, 1, 4, 10)
        .addText(getFreeText(field, 0, 9));
  }

  /** Returns the code that release 0.1.0 put in record ids. */
  String getFormerCode(int field, String defaultText) {
    return readCodings(field, "", defaultText, 1, 4).code();
  }

  private Coding readCodings(
      int field, String defaultSystem, String defaultText, int... components) {
    String text =
        MessageContext.getFirstNonEmpty(
            getText(field, 2), getText(field, 5), getText(field, 9), defaultText);
    return Coding.combineCodings(
            IntStream.of(components)
                .filter(first -> !getText(field, first).isEmpty())
                .mapToObj(first ->
                    Coding.of(
                        MessageContext.getFirstNonEmpty(
                            getText(field, first + 2), first == 1 ? defaultSystem : ""),
                        getText(field, first),
                        readDisplay(field, first)))
                .toList())
        .orElseGet(() -> {
          if (text.isEmpty()) {
            throw new InvalidRecordException(name + "-" + field + " has no code");
          }
          return Coding.of("", text, text).addText(getFreeText(field, 0, 2));
        });
  }

  /** A text in the code's component is cut at an ampersand, as it is in stored record ids. */
  private String readDisplay(int field, int codeComponent) {
    String code = getFreeText(field, 0, codeComponent);
    return MessageContext.getFirstNonEmpty(
        getFreeText(field, 0, codeComponent + 1),
        code.equals(getText(field, codeComponent)) ? "" : code);
  }

  /** Returns the issuer of an EI field's number, or an empty string. */
  String getNamespace(int field) {
    return MessageContext.getFirstNonEmpty(getText(field, 2), getText(field, 3))
        .toUpperCase(Locale.ROOT);
  }

  /** Returns the assigning authority of a CX field, or an empty string. */
  String getAuthority(int field, int repetition) {
    return MessageContext.getFirstNonEmpty(
            getText(field, repetition, 4),
            getText(field, repetition, 4, 2),
            getText(field, repetition, 6))
        .toUpperCase(Locale.ROOT);
  }

  /** Returns the calendar date of a time, which a conversion to UTC could change. */
  Optional<String> findDate(int field) {
    return new Hl7Segment(name, segment, ZoneOffset.UTC)
        .findTime(field)
        .map(time ->
            Times.isPartialDate(time)
                ? time
                : LocalDate.parse(getText(field).substring(0, 8), DateTimeFormatter.BASIC_ISO_DATE)
                    .toString());
  }

  /** Returns how many seconds a time covers if it ends with its hour or minute, or else 1. */
  int getPrecisionSeconds(int field) {
    Matcher parts = TIME.matcher(getText(field));
    if (!parts.matches() || parts.group(4) == null || parts.group(6) != null) {
      return 1;
    }
    return parts.group(5) == null ? 3600 : 60;
  }

  boolean hasOffset(int field) {
    return getText(field).contains("+") || getText(field).contains("-");
  }

  /**
   * Whether the time has an offset other than UTC's, which an interface engine may have stamped.
   */
  boolean hasNonZeroOffset(int field) {
    return hasOffset(field) && !getText(field).endsWith("0000");
  }

  Optional<String> findTime(int field) {
    return findTime(field, 1);
  }

  Optional<String> findTime(int field, int component) {
    return findTime(field, 0, component);
  }

  /** Returns an RFC 3339 time or a partial date. A time without an offset is in {@code zone}. */
  Optional<String> findTime(int field, int repetition, int component) {
    String text = getText(field, repetition, component);
    if (text.isEmpty()) {
      return Optional.empty();
    }
    Matcher parts = TIME.matcher(text);
    try {
      // A year such as 0105 is a date in another field order.
      if (parts.matches()
          && parts.group(1).compareTo("1850") >= 0
          && (parts.group(7) == null || parts.group(6) != null)) {
        var time =
            LocalDateTime.of(
                getPart(parts, 1, 0),
                getPart(parts, 2, 1),
                getPart(parts, 3, 1),
                getPart(parts, 4, 0),
                getPart(parts, 5, 0),
                getPart(parts, 6, 0));
        if (parts.group(4) == null) {
          return Optional.of(
              Stream.of(parts.group(1), parts.group(2), parts.group(3))
                  .filter(Objects::nonNull)
                  .collect(Collectors.joining("-")));
        }
        return Optional.of(
            time.atZone(
                    parts.group(8) == null
                        ? Times.requireZone(zone, name + "-" + field)
                        : ZoneOffset.of(parts.group(8)))
                .toInstant()
                .toString());
      }
    } catch (DateTimeException _) {
      // Reported below, like any other malformed time.
    }
    throw new InvalidRecordException(
        "%s-%d '%s' is not a time of the form YYYYMMDD[HHMM[SS]][+ZZZZ]"
            .formatted(name, field, text));
  }

  private static int getPart(Matcher parts, int group, int defaultValue) {
    return parts.group(group) == null ? defaultValue : Integer.parseInt(parts.group(group));
  }
}
