package com.cireda.ledger.feeds.hl7;

import java.util.regex.Pattern;

/** Reads OBX-6. */
final class ResultUnits {
  private static final Pattern EXPONENT = Pattern.compile("\\d(/.*)?");
  private static final Pattern UCUM_SYSTEM =
      Pattern.compile("(?i).*(ucum|unitsofmeasure|2\\.16\\.840\\.1\\.113883\\.6\\.8$).*");

  /** The systems whose codes are the units' symbols, besides UCUM. A blank one defaults to ISO+. */
  private static final Pattern SYMBOL_SYSTEM = Pattern.compile("(?i)((ISO|ANSI?)\\+?)?");

  private static final Pattern COMPOUND_UNIT = Pattern.compile(".*[/%\\[].*");

  private ResultUnits() {}

  /**
   * Prefers a UCUM code. Another system's code yields to its text if it has a digit, or if only the
   * text is written like a unit.
   */
  static String readUnit(Hl7Segment result) {
    String system = result.getText(6, 3);
    if (UCUM_SYSTEM.matcher(system).matches()) {
      return readCode(result);
    }
    if (UCUM_SYSTEM.matcher(result.getText(6, 6)).matches() && !result.getText(6, 4).isEmpty()) {
      return result.getText(6, 4);
    }
    String code = result.getText(6);
    String text = result.getText(6, 2);
    boolean isOpaque =
        !SYMBOL_SYSTEM.matcher(system).matches()
            && !COMPOUND_UNIT.matcher(code).matches()
            && (code.matches(".*\\d.*") || COMPOUND_UNIT.matcher(text).matches());
    return (isOpaque && !text.isEmpty()) ? text : readCode(result);
  }

  /** The unescaped caret of an exponent, as in m^2, splits the unit into two components. */
  static String readCode(Hl7Segment result) {
    String code = result.getText(6);
    String text = result.getText(6, 2);
    return !code.isEmpty() && EXPONENT.matcher(text).matches() && result.getText(6, 3).isEmpty()
        ? code + "^" + text
        : MessageContext.getFirstNonEmpty(code, text);
  }
}
