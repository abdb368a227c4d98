package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.feeds.InvalidRecordException;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A column, or a constant if {@code index} is negative. {@code name} is for error messages. */
record Cell(String name, int index, String constant) {
  static final Cell ABSENT = new Cell("", -1, "");

  private static final Pattern SPREADSHEET_NUMBER =
      Pattern.compile("-?\\d([.,]\\d+)?[eE]\\+\\d+|-?\\d{1,3}([,\u00a0\u202f ]\\d{3})+");

  /** What database tools and spreadsheets write for a missing value. */
  private static final Pattern MISSING_VALUE =
      Pattern.compile("(?i)\\(?null\\)?|\\\\N|#?N/A|NaN|None|<NA>|#[A-Z/0]+[!?]|#{2,}");

  /** A spreadsheet's text formula, quotes that follow a space, or its mark of a text. */
  private static final Pattern WRAPPED_TEXT = Pattern.compile("=?\"(.*)\"|'(.*?)'?");

  private static final CharMatcher INVISIBLE =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\u200b\u200e\u200f\u2060\ufeff"));

  String readValue(List<String> row) {
    return index < 0 ? constant : row.get(index).strip();
  }

  String readIdentifier(List<String> row) {
    String identifier = readValue(row);
    if (!identifier.isEmpty()
        && identifier.charAt(0) <= '9'
        && SPREADSHEET_NUMBER.matcher(identifier).matches()) {
      throw createError(
          row, "an identifier, which a spreadsheet seems to have formatted as a number");
    }
    return identifier;
  }

  String requireIdentifier(List<String> row) {
    String identifier = readIdentifier(row);
    if (identifier.isEmpty()) {
      throw new InvalidRecordException(name + " is blank");
    }
    if (index >= 0 && MISSING_VALUE.matcher(identifier).matches()) {
      throw createError(row, "an identifier, not the mark of a missing value");
    }
    requireNoDecimalPoint(row);
    return identifier;
  }

  /** As {@link #requireIdentifier}, without what a spreadsheet or an export puts around an id. */
  String requirePatientId(List<String> row) {
    String text = INVISIBLE.trimFrom(readValue(row));
    Matcher wrapped = WRAPPED_TEXT.matcher(text);
    if (wrapped.matches()) {
      text = INVISIBLE.trimFrom(Objects.requireNonNullElse(wrapped.group(1), wrapped.group(2)));
    }
    return new Cell(name, 0, "").requireIdentifier(List.of(text));
  }

  /** Refuses "123.0", which an export through floating point makes of the identifier "123". */
  void requireNoDecimalPoint(List<String> row) {
    if (readValue(row).endsWith(".0") && readValue(row).matches("-?\\d+\\.0")) {
      throw createError(row, "an identifier without a decimal point");
    }
  }

  InvalidRecordException createError(List<String> row, String expected) {
    return new InvalidRecordException(
        "%s is '%s'; expected %s".formatted(name, readValue(row), expected));
  }
}
