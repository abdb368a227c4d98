package com.cireda.ledger.engine.patient.matching;

import com.cireda.ledger.engine.patient.DemographicMatch;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;

/** How two birth dates compare. */
public enum DateAgreement {
  SAME,
  /** The day and the month are exchanged. */
  SWAPPED,
  /** One digit differs, or two adjacent ones are exchanged. */
  MISTYPED,
  /** A year, or a year and month, agrees with the other date. */
  PARTIAL,
  UNKNOWN,
  DIFFERENT;

  static final int DATE_LENGTH = "1950-01-02".length();

  private static final DamerauLevenshteinDistance EDIT_DISTANCE = new DamerauLevenshteinDistance();

  static DateAgreement compareDates(String first, String second) {
    return switch (DemographicMatch.compareDates(first, second)) {
      case SAME -> SAME;
      case PARTIAL -> PARTIAL;
      case UNKNOWN -> UNKNOWN;
      case DIFFERENT -> classifyDifference(first, second);
    };
  }

  private static DateAgreement classifyDifference(String first, String second) {
    if (first.length() != DATE_LENGTH || second.length() != DATE_LENGTH) {
      return DIFFERENT;
    }
    if (swapDayAndMonth(first).equals(second)) {
      return SWAPPED;
    }
    return EDIT_DISTANCE.apply(first, second) == 1 ? MISTYPED : DIFFERENT;
  }

  static String swapDayAndMonth(String date) {
    return date.substring(0, 5) + date.substring(8) + '-' + date.substring(5, 7);
  }
}
