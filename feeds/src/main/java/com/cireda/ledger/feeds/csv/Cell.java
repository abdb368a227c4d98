package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.feeds.InvalidRecordException;
import java.util.List;
import java.util.regex.Pattern;

/** A column, or a constant if {@code index} is negative. {@code name} is for error messages. */
record Cell(String name, int index, String constant) {
  static final Cell ABSENT = new Cell("", -1, "");

  private static final Pattern SPREADSHEET_NUMBER =
      Pattern.compile("-?\\d([.,]\\d+)?[eE]\\+\\d+|-?\\d{1,3}([,\u00a0\u202f ]\\d{3})+");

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
    requireNoDecimalPoint(row);
    return identifier;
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
