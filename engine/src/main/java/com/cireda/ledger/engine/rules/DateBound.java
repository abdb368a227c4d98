package com.cireda.ledger.engine.rules;

import java.time.LocalDate;
import java.time.Year;
import java.time.YearMonth;
import java.util.regex.Pattern;

/**
 * How an evaluation reads dates that have only a year or a month. A rule whose outcome differs
 * between the two bounds is indeterminate.
 */
public enum DateBound {
  /** Periods start as early and end as late as their dates allow. */
  WIDEST,
  /** Periods start as late and end as early as their dates allow. */
  NARROWEST;

  private static final int YEAR_LENGTH = "2026".length();
  private static final int MONTH_LENGTH = "2026-03".length();

  private static final Pattern IMPRECISE_DATE = Pattern.compile("[0-9]{4}(-(0[1-9]|1[0-2]))?");

  /** Accepts only text that {@link #resolveStart} parses, because apply must not throw. */
  static boolean isImprecise(String date) {
    return (date.length() == YEAR_LENGTH || date.length() == MONTH_LENGTH)
        && IMPRECISE_DATE.matcher(date).matches();
  }

  /** Returns the length of an imprecise date's year or month. */
  static long getLengthMicros(String date) {
    long dayCount =
        NARROWEST.resolveStart(date).toEpochDay() - WIDEST.resolveStart(date).toEpochDay();
    return (dayCount + 1) * TimeFilters.DAY_MICROS;
  }

  /** Returns how many days a year, a month or a date covers, and 0 for empty text. */
  public static int countDays(String date) {
    if (isImprecise(date)) {
      return (int) (getLengthMicros(date) / TimeFilters.DAY_MICROS);
    }
    return date.isEmpty() ? 0 : 1;
  }

  LocalDate resolveStart(String date) {
    if (date.length() == YEAR_LENGTH) {
      Year year = Year.parse(date);
      return year.atDay(this == WIDEST ? 1 : year.length());
    }
    if (date.length() == MONTH_LENGTH) {
      YearMonth month = YearMonth.parse(date);
      return this == WIDEST ? month.atDay(1) : month.atEndOfMonth();
    }
    return LocalDate.parse(date);
  }
}
