package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.Course;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.ResultValue;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the TQ1 segments, or the older TQ fields, of one order. */
final class Timings {
  private static final Pattern DURATION = Pattern.compile("([SMHDWL])(\\d{1,9})");
  private static final Map<String, String> UNITS =
      Map.of("S", "s", "M", "min", "H", "h", "D", "d", "W", "wk", "L", "mo");

  private Timings() {}

  /** Returns the order's timings that state a time, with the pharmacy's before the prescriber's. */
  static List<Course> readCourses(Hl7Segment order, List<Hl7Segment> group) {
    List<Hl7Segment> requested =
        group.stream().takeWhile(segment -> !segment.name().equals("RXE")).toList();
    List<Hl7Segment> encoded = group.subList(requested.size(), group.size());
    return Stream.of(
            readSegments(encoded),
            readSegments(requested),
            encoded.isEmpty() ? List.<Course.Step>of() : readField(encoded.getFirst(), 1),
            readField(order, 7))
        .map(steps -> new Course(steps, order.zone()))
        .filter(Course::hasTiming)
        .toList();
  }

  /** Whether the pharmacy's last statement on the order's duration is that it has no end. */
  static boolean isIndefinite(List<Hl7Segment> group) {
    return group.stream()
        .dropWhile(segment -> !segment.name().equals("RXE"))
        .flatMap(segment ->
            switch (segment.name()) {
              case "TQ1" ->
                  segment.getText(8).isEmpty()
                      ? Stream.of(segment.getText(6)).filter(duration -> !duration.isEmpty())
                      : Stream.of("");
              case "RXE" ->
                  IntStream.range(0, segment.countRepetitions(1))
                      .mapToObj(index ->
                          segment.getText(1, index, 5).isEmpty()
                              ? segment.getText(1, index, 3)
                              : "");
              default -> Stream.<String>empty();
            })
        .reduce((_, last) -> last)
        .filter("INDEF"::equalsIgnoreCase)
        .isPresent();
  }

  private static List<Course.Step> readSegments(List<Hl7Segment> segments) {
    var steps = new ArrayList<Course.Step>();
    String conjunction = "";
    for (Hl7Segment timing : segments) {
      if (timing.name().equals("TQ1")) {
        steps.add(
            new Course.Step(
                timing.findTime(7).orElse(null),
                timing.findTime(8).orElse(null),
                readDuration(timing),
                isSequential(conjunction, timing.getText(7))));
        conjunction = timing.getCode(12);
      }
    }
    return steps;
  }

  private static @Nullable Duration readDuration(Hl7Segment timing) {
    if (timing.getText(6).isEmpty()) {
      return null;
    }
    return ResultValue.parse(timing.getText(6)).value() instanceof BigDecimal amount
        ? Course.parseDuration(
            amount,
            MessageContext.getFirstNonEmpty(timing.getText(6, 2), timing.getText(6, 0, 2, 2)),
            "TQ1-6")
        : parseDurationCode(timing.getCode(6), "TQ1-6");
  }

  private static List<Course.Step> readField(Hl7Segment segment, int field) {
    return IntStream.range(0, segment.countRepetitions(field))
        .mapToObj(index ->
            new Course.Step(
                segment.findTime(field, index, 4).orElse(null),
                segment.findTime(field, index, 5).orElse(null),
                parseDurationCode(
                    segment.getText(field, index, 3).toUpperCase(Locale.ROOT),
                    segment.name() + "-" + field + ".3"),
                index > 0
                    && isSequential(
                        segment.getText(field, index - 1, 9), segment.getText(field, index, 4))))
        .toList();
  }

  /** A number of doses (X) or a total amount (T) states no time. */
  private static @Nullable Duration parseDurationCode(String code, String field) {
    Matcher duration = DURATION.matcher(code);
    if (duration.matches()) {
      return Course.parseDuration(
          new BigDecimal(duration.group(2)),
          Objects.requireNonNull(UNITS.get(duration.group(1))),
          field);
    }
    if (!code.matches("|INDEF|[XT]\\d+")) {
      throw new InvalidRecordException(field + " '" + code + "' is not a duration");
    }
    return null;
  }

  /** Without a conjunction, this takes the reading that ends later. */
  private static boolean isSequential(String conjunction, String start) {
    return conjunction.isEmpty() ? start.isEmpty() : conjunction.equalsIgnoreCase("S");
  }
}
