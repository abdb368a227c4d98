package com.cireda.ledger.feeds;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Converts the API's time strings, which are RFC 3339 or partial dates. */
public final class Times {
  private static final int DATE_LENGTH = "2027-01-05".length();

  /** Covers any error of a time zone, and a sender's clock. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  private Times() {}

  /** Refuses a {@code time} that is more than a day after {@code limit}. */
  public static void requireNotAfter(String time, String field, Instant limit, String limitName) {
    if (isFarAfter(time, limit)) {
      throw new InvalidRecordException(
          field + " " + time + " is more than a day after " + limitName);
    }
  }

  public static boolean isFarAfter(String time, Instant limit) {
    return toInstant(time, null).isAfter(limit.plus(CLOCK_TOLERANCE));
  }

  /** Returns the instant after a partial date, or the time itself. */
  public static Instant toEndInstant(String time, @Nullable ZoneId zone) {
    if (!isPartialDate(time)) {
      return toInstant(time, zone);
    }
    ChronoUnit precision =
        time.length() == DATE_LENGTH
            ? ChronoUnit.DAYS
            : time.contains("-") ? ChronoUnit.MONTHS : ChronoUnit.YEARS;
    return toInstant(time, zone)
        .atZone(zone == null ? ZoneOffset.UTC : zone)
        .plus(1, precision)
        .toInstant();
  }

  /** Whether the local time of {@code time} in {@code zone} occurs twice. */
  public static boolean isInRepeatedHour(String time, @Nullable ZoneId zone) {
    return zone != null
        && !isPartialDate(time)
        && zone.getRules().getTransition(LocalDateTime.ofInstant(toInstant(time, zone), zone))
            != null;
  }

  public static boolean isPartialDate(String time) {
    return time.length() <= DATE_LENGTH;
  }

  /** Returns {@code zone} for {@code field}, whose time of day has no offset. */
  public static ZoneId requireZone(@Nullable ZoneId zone, String field) {
    if (zone == null) {
      throw new InvalidRecordException(
          field + " has no UTC offset, and the source has no time zone; set one with --time-zone");
    }
    return zone;
  }

  /** Returns the first instant of {@code time}. Without a zone, a date is in UTC. */
  public static Instant toInstant(String time, @Nullable ZoneId zone) {
    if (!isPartialDate(time)) {
      return OffsetDateTime.parse(time).toInstant();
    }
    return LocalDate.parse((time + "-01-01").substring(0, DATE_LENGTH))
        .atStartOfDay(zone == null ? ZoneOffset.UTC : zone)
        .toInstant();
  }

  /** Returns seconds since the epoch, with earlier times as 0 because revisions are unsigned. */
  public static long toRevisionSecond(String time, @Nullable ZoneId zone) {
    return Math.max(0, toInstant(time, zone).getEpochSecond());
  }
}
