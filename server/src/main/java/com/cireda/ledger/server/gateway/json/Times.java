package com.cireda.ledger.server.gateway.json;

import com.cireda.ledger.engine.summary.WireFacts;
import com.ethlo.time.DateTime;
import com.ethlo.time.ITU;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Converts between the API's time formats and microseconds since the epoch. */
public final class Times {
  private static final int MAX_DATE_LENGTH = "2026-03-05".length();
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final Duration MAX_DURATION = Duration.ofDays(3650);

  /** The days that a partial date covers; {@code end} is exclusive. */
  public record DateRange(LocalDate start, LocalDate end) {
    public long getStartMicros(ZoneId zone) {
      return toMicros(start.atStartOfDay(zone).toInstant());
    }

    public long getEndMicros(ZoneId zone) {
      return toMicros(end.atStartOfDay(zone).toInstant());
    }
  }

  private Times() {}

  /** Parses an RFC 3339 time. Digits beyond microseconds are dropped. */
  public static long parseTime(String text) {
    try {
      // ITU refuses -00:00, by which RFC 3339 states a time in UTC whose local offset is unknown.
      String normalized = text.endsWith("-00:00") ? text.replace("-00:00", "Z") : text;
      long micros = toMicros(ITU.parseDateTime(normalized).toInstant());
      if (micros != clampTime(micros)) {
        throw new InvalidValueException("must be within the years 0001 to 9999 in UTC");
      }
      return micros;
    } catch (DateTimeException e) {
      throw new InvalidValueException("must be an RFC 3339 time, such as 2027-01-05T09:00:00Z");
    }
  }

  /** Returns whether {@code text} is meant as a date without a time of day. */
  public static boolean isDate(String text) {
    return text.length() <= MAX_DATE_LENGTH;
  }

  /** Parses {@code 2026}, {@code 2026-03} or {@code 2026-03-05}. */
  public static DateRange parseDate(String text) {
    try {
      DateTime date = ITU.parseLenient(text);
      ChronoUnit precision =
          switch (date.getMostGranularField()) {
            case YEAR -> ChronoUnit.YEARS;
            case MONTH -> ChronoUnit.MONTHS;
            case DAY -> ChronoUnit.DAYS;
            default -> throw new DateTimeException("A date has no time of day");
          };
      LocalDate start =
          LocalDate.of(
              date.getYear(),
              precision == ChronoUnit.YEARS ? 1 : date.getMonth(),
              precision == ChronoUnit.DAYS ? date.getDayOfMonth() : 1);
      return new DateRange(start, start.plus(1, precision));
    } catch (DateTimeException e) {
      throw new InvalidValueException("must be a date of the form 2026, 2026-03 or 2026-03-05");
    }
  }

  /** Parses an ISO 8601 duration from 0 to ten years, in days and smaller units. */
  public static Duration parseDuration(String text) {
    try {
      Duration duration = Duration.parse(text);
      if (duration.isNegative() || duration.compareTo(MAX_DURATION) > 0) {
        throw new InvalidValueException("must be from PT0S to P3650D");
      }
      return duration;
    } catch (DateTimeException e) {
      throw new InvalidValueException("must be an ISO 8601 duration, such as PT24H or P46D");
    }
  }

  public static String formatDuration(long micros) {
    return Duration.of(micros, ChronoUnit.MICROS).toString();
  }

  public static String formatTime(long micros) {
    return toDateTime(micros).toInstant().toString();
  }

  /** Formats with exactly six fractional digits, so that system times also sort as text. */
  public static String formatSystemTime(long micros) {
    return ITU.formatUtcMicro(toDateTime(micros));
  }

  /** Returns the nearest time in the years 0001 to 9999. A rule's timer can fall outside them. */
  public static long clampTime(long micros) {
    return WireFacts.clampTime(micros);
  }

  static OffsetDateTime toDateTime(long micros) {
    int nanos = (int) Math.floorMod(micros, MICROS_PER_SECOND) * 1000;
    return Instant.ofEpochSecond(Math.floorDiv(micros, MICROS_PER_SECOND), nanos)
        .atOffset(ZoneOffset.UTC);
  }

  private static long toMicros(Instant instant) {
    return instant.getEpochSecond() * MICROS_PER_SECOND
        + TimeUnit.NANOSECONDS.toMicros(instant.getNano());
  }
}
