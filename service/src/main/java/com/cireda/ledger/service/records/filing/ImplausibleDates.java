package com.cireda.ledger.service.records.filing;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.transaction.Proposal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Flags the patient of a row whose date cannot be right, because rules would silently pass over it.
 * The file readers apply the same limits earlier, where they can still quarantine the input.
 */
final class ImplausibleDates {
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final long MAX_ZONE_ERROR_MICROS = TimeUnit.HOURS.toMicros(26);
  private static final long FIRST_EVENT_TIME =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse("1901-01-01T00:00:00Z"));

  private ImplausibleDates() {}

  static void checkRows(List<Fact> rows, long now, Proposal proposal) {
    for (Fact row : rows) {
      if (FactContents.isActive(row)
          && (isFuture(row, now) || isPlaceholder(row))
          && !row.getCode().equals("PRENC")
          && !row.getQualifiersList().contains("pending")) {
        RecordConflicts.proposeQuarantine(
            row,
            List.of(),
            (isFuture(row, now) ? "is dated in the future" : "has a placeholder as its validFrom")
                + ", so rules pass over it. Send a higher revision with the right date; then resolve this item",
            proposal);
      }
    }
  }

  private static boolean isFuture(Fact row, long now) {
    long lead = row.getValidFrom() - now - MAX_ZONE_ERROR_MICROS;
    return switch (row.getType()) {
      case LAB, VITAL, CONDITION, ALLERGY -> lead > 0;
      case MEDICATION_STATEMENT, MEDICATION_DISPENSE, CLAIM -> lead > 7 * DAY_MICROS;
      case ENCOUNTER -> lead > 30 * DAY_MICROS;
      case MEDICATION_ORDER -> lead > 180 * DAY_MICROS;
      default -> false;
    };
  }

  private static boolean isPlaceholder(Fact row) {
    return switch (row.getType()) {
      case LAB, VITAL, MEDICATION_DISPENSE, CLAIM ->
          row.getValidFrom() < FIRST_EVENT_TIME || Math.abs(row.getValidFrom()) < DAY_MICROS;
      default -> false;
    };
  }
}
