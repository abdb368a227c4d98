package com.cireda.ledger.feeds.hl7;

import ca.uhn.hl7v2.parser.DefaultEscaping;
import ca.uhn.hl7v2.parser.EncodingCharacters;
import ca.uhn.hl7v2.parser.Escaping;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of one segment, whose components are split only when they are read. Building HAPI's
 * object for every component took a third of the translation (journal/feeds.md).
 */
record SegmentFields(List<List<String>> fields, int firstFieldNumber, EncodingCharacters encoding) {
  private static final Escaping ESCAPING = new DefaultEscaping();

  static SegmentFields parseLine(String line, EncodingCharacters encoding) {
    var fields = new ArrayList<List<String>>();
    for (String field : splitText(line, encoding.getFieldSeparator())) {
      fields.add(splitText(field, encoding.getRepetitionSeparator()));
    }
    // The segment's name is field 0, and MSH-1 is the separator itself.
    return new SegmentFields(fields, line.startsWith("MSH") ? 1 : 0, encoding);
  }

  /**
   * Repetitions are numbered from 0, the others from 1. An absent value is empty. The number 0
   * selects all components or subcomponents, with the delimiters between them.
   */
  String getValue(int field, int repetition, int component, int subcomponent) {
    String value =
        repetition < countRepetitions(field)
            ? fields.get(field - firstFieldNumber).get(repetition)
            : "";
    value = selectPart(value, encoding.getComponentSeparator(), component - 1);
    value = selectPart(value, encoding.getSubcomponentSeparator(), subcomponent - 1);
    return value.indexOf(encoding.getEscapeCharacter()) < 0
        ? value
        : ESCAPING.unescape(value, encoding);
  }

  int countRepetitions(int field) {
    return field - firstFieldNumber < fields.size()
        ? fields.get(field - firstFieldNumber).size()
        : 0;
  }

  /** A separator at the end starts no part. */
  private static List<String> splitText(String text, char separator) {
    var parts = new ArrayList<String>(0);
    for (int start = 0; start < text.length(); start += parts.getLast().length() + 1) {
      int end = text.indexOf(separator, start);
      parts.add(text.substring(start, end < 0 ? text.length() : end));
    }
    return parts;
  }

  private static String selectPart(String text, char separator, int index) {
    if (index < 0) {
      return CharMatcher.is(separator).trimFrom(text);
    }
    int start = 0;
    for (int skipped = 0; skipped < index; skipped++) {
      start = text.indexOf(separator, start) + 1;
      if (start == 0) {
        return "";
      }
    }
    int end = text.indexOf(separator, start);
    return text.substring(start, end < 0 ? text.length() : end);
  }
}
