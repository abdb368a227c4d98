package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the date spellings that have one reading, and the one that a mapping declares. */
final class DateParser {
  private static final int CACHE_SIZE_MAX = 20_000;
  private static final int AGE_MAX = 115;
  private static final Pattern PARTIAL_DATE =
      Pattern.compile("(18|19|20)\\d\\d(-(0[1-9]|1[0-2]))?");
  private static final String TIME = "[['T'][ ]H:mm[:ss[.SSSSSS][.SSS]][ a][ ][XXX][XX]]";

  /** What payers write for "no date". */
  private static final Set<String> NULL_DATES = Set.of("1000-01-01", "9999-12-31");

  private final List<DateTimeFormatter> formats = new ArrayList<>();
  private final @Nullable ZoneId zone;
  private final boolean hasTwoDigitYears;

  /** A file repeats few dates, and parsing one costs more than the rest of its row. */
  private final Map<String, String> cache = new HashMap<>();

  private final Set<String> textsWithOffset = new HashSet<>();

  DateParser(@Nullable String dateFormat, @Nullable ZoneId zone) {
    this.zone = zone;
    hasTwoDigitYears = dateFormat != null && dateFormat.matches(".*(?<![yu])(yy|uu)(?![yu]).*");
    if (dateFormat != null) {
      try {
        formats.add(createFormat(dateFormat));
        checkTimeOfDay(formats.getFirst());
      } catch (IllegalArgumentException | DateTimeException e) {
        throw new IllegalArgumentException(
            "date format '" + dateFormat + "' is invalid: " + e.getMessage(), e);
      }
    }
    formats.add(DateTimeFormatter.ISO_DATE_TIME);
    for (String date :
        List.of(
            "uuuu-M-d",
            "d-MMM-uuuu",
            "uuuuMMdd",
            "uuuu/M/d",
            "d MMM uuuu",
            "d MMMM uuuu",
            "MMM d, uuuu",
            "MMMM d, uuuu",
            "ddMMMuuuu")) {
      formats.add(createFormat(date + TIME));
    }
  }

  /** Returns an RFC 3339 time or a partial date, or null if the cell has no date. */
  @Nullable String findTime(Cell cell, List<String> row) {
    String text = cell.readValue(row);
    if (text.isEmpty()) {
      return null;
    }
    if (cache.size() > CACHE_SIZE_MAX) {
      cache.clear();
      textsWithOffset.clear();
    }
    String time = cache.computeIfAbsent(text, _ -> parseTime(cell.name(), text, false));
    return NULL_DATES.contains(time) ? null : time;
  }

  /** Returns the calendar date, which a conversion to UTC could change. */
  @Nullable String findDate(Cell cell, List<String> row) {
    String text = cell.readValue(row);
    String date = text.contains(":") ? parseTime(cell.name(), text, true) : findTime(cell, row);
    return date == null || NULL_DATES.contains(date) ? null : date;
  }

  /** A two-digit year is read as this century's, although a birth may be in the last. */
  @Nullable String findBirthDate(Cell cell, List<String> row) {
    String date = findDate(cell, row);
    if (date == null
        || !hasTwoDigitYears
        || formats.getFirst().parseUnresolved(cell.readValue(row), new ParsePosition(0)) == null
        || cell.readValue(row).startsWith(date.substring(0, 4))) {
      return date;
    }
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    LocalDate earlier = LocalDate.parse(date).minusYears(100);
    if (LocalDate.parse(date).isAfter(today)) {
      return earlier.toString();
    }
    if (earlier.plusYears(AGE_MAX).isAfter(today)) {
      throw cell.createError(
          row, "a year with four digits, because it may be " + earlier.getYear());
    }
    return date;
  }

  /** A pattern such as hh:mm parses, but resolves to a date without its time. */
  private static void checkTimeOfDay(DateTimeFormatter format) {
    ZonedDateTime midnight = LocalDate.of(2020, 1, 2).atStartOfDay(ZoneId.of("UTC"));
    String text = format.format(midnight.plusHours(15).plusMinutes(4));
    if (!text.equals(format.format(midnight))
        && !format.parse(text).isSupported(ChronoField.HOUR_OF_DAY)) {
      throw new IllegalArgumentException(
          "its time of day needs H for a 24-hour clock, or h with a for AM and PM");
    }
  }

  /** Whether the instant of the date in {@code cell} depends on the source's time zone. */
  boolean isLocal(Cell cell, List<String> row) {
    return findTime(cell, row) != null && !textsWithOffset.contains(cell.readValue(row));
  }

  /** Whether {@code cell} has a local time that occurs twice. */
  boolean isAmbiguous(Cell cell, List<String> row) {
    String time = findTime(cell, row);
    return time != null && isLocal(cell, row) && Times.isInRepeatedHour(time, zone);
  }

  long toRevisionSecond(String time) {
    return Times.toRevisionSecond(time, zone);
  }

  private String parseTime(String column, String text, boolean dateOnly) {
    if (PARTIAL_DATE.matcher(text).matches()) {
      return text;
    }
    for (DateTimeFormatter format : formats) {
      try {
        TemporalAccessor parsed =
            format.parseBest(text, ZonedDateTime::from, LocalDateTime::from, LocalDate::from);
        LocalDate date = LocalDate.from(parsed);
        if (NULL_DATES.contains(date.toString())) {
          return date.toString();
        }
        if (date.getYear() >= 1850 && date.getYear() <= 2200) {
          return switch (parsed) {
            case ZonedDateTime time when !dateOnly -> {
              textsWithOffset.add(text);
              yield time.toInstant().toString();
            }
            case LocalDateTime time when !dateOnly ->
                time.atZone(Times.requireZone(zone, column)).toInstant().toString();
            default -> date.toString();
          };
        }
      } catch (DateTimeParseException _) {
        // The next format may match.
      }
    }
    throw new InvalidRecordException(
        "%s '%s' is not a date with one reading; write YYYY-MM-DD or pass --date-format, such as MM/dd/yyyy"
            .formatted(column, text));
  }

  /** Strict resolution needs an era for the pattern letter y. */
  private static DateTimeFormatter createFormat(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
