package com.cireda.ledger.feeds;

import com.cireda.ledger.client.api.Observation;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A result as a number with an optional comparator, or as text. */
public record ResultValue(Object value, @Nullable String comparator) {
  private static final Pattern NUMBER =
      Pattern.compile("(<=|>=|<|>|=)?\\s*([+-]?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d{1,2})?)");
  private static final Pattern LOCALIZED_NUMBER =
      Pattern.compile("[<>]?=?\\s*[+\\-\u2212(]?\\d[\\d.,' \u00a0\u202f]*[-)]?");

  /** Normalization would turn an exponent or a footnote's mark into a further digit. */
  private static final Pattern RAISED_DIGIT = Pattern.compile("\\p{No}");

  private static final Pattern FAILED_CALCULATION =
      Pattern.compile("(?i)#[A-Z/0]+[!?]?|NaN|[+-]?inf(inity)?");

  /** Parses {@code 4.2}, {@code <15} or free text, and refuses a number such as {@code 1,234}. */
  public static ResultValue parse(String text) {
    Matcher number =
        NUMBER.matcher(
            Normalizer.normalize(text, Normalizer.Form.NFKC).replace("≤", "<=").replace("≥", ">="));
    if (number.matches() && !RAISED_DIGIT.matcher(text).find()) {
      return new ResultValue(
          new BigDecimal(number.group(2)), "=".equals(number.group(1)) ? null : number.group(1));
    }
    if (LOCALIZED_NUMBER.matcher(text).matches()) {
      throw new InvalidRecordException(
          "value '" + text + "' is ambiguous; expected a decimal point and no digit grouping");
    }
    if (FAILED_CALCULATION.matcher(text).matches()) {
      throw new InvalidRecordException(
          "value '" + text + "' is the result of a failed calculation");
    }
    return new ResultValue(text, null);
  }

  public void applyTo(Observation.Builder observation, @Nullable String unit) {
    observation.value(value, unit == null || unit.isEmpty() ? null : unit).comparator(comparator);
  }
}
