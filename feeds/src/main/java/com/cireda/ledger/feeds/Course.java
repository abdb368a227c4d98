package com.cireda.ledger.feeds;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The timings of a medication, which may follow each other or overlap, as one interval. */
public record Course(List<Step> steps, @Nullable ZoneId zone) {
  /** What rules assume for a fill that does not state its supply. */
  public static final Duration DEFAULT_SUPPLY = Duration.ofDays(30);

  private static final Duration DURATION_MAX = Duration.ofDays(36_500);
  private static final int REFILL_COUNT_MAX = 99;
  private static final int GAP_COUNT_MAX = 16;
  private static final ZoneId WESTERNMOST_OFFSET = ZoneOffset.ofHours(-12);
  private static final ZoneId EASTERNMOST_OFFSET = ZoneOffset.ofHours(14);

  /** A step may end with its last daily dose. */
  private static final Duration DOSE_INTERVAL = Duration.ofDays(1);

  /**
   * One timing. Without a start, it begins with the previous step or, if {@code isSequential},
   * after all before it.
   */
  public record Step(
      @Nullable String start,
      @Nullable String end,
      @Nullable Duration duration,
      boolean isSequential) {}

  /** Returns null for 0, which senders write for an unknown duration. */
  public static @Nullable Duration parseDuration(BigDecimal amount, String unit, String field) {
    if (amount.signum() == 0) {
      return null;
    }
    Duration unitDuration =
        switch (unit.toLowerCase(Locale.ROOT)) {
          case "s", "sec" -> Duration.ofSeconds(1);
          case "min", "minute", "minutes" -> Duration.ofMinutes(1);
          case "h", "hr", "hour", "hours" -> Duration.ofHours(1);
          case "d", "day", "days", "day(s)" -> Duration.ofDays(1);
          case "wk", "week", "weeks" -> Duration.ofDays(7);
          case "mo", "month", "months" -> Duration.ofDays(30);
          case "a", "ann", "yr", "year", "years" -> Duration.ofDays(365);
          default ->
              throw new InvalidRecordException(
                  field + " has unit '" + unit + "'; expected s, min, h, d, wk, mo or a");
        };
    double seconds = amount.doubleValue() * unitDuration.toSeconds();
    if (seconds < 0 || seconds > DURATION_MAX.toSeconds()) {
      throw new InvalidRecordException(
          field + " is " + amount + " " + unit + "; expected 0 to 100 years");
    }
    return Duration.ofSeconds((long) Math.ceil(seconds));
  }

  public static int roundUpToDays(Duration duration) {
    return (int) Math.ceilDiv(duration.toSeconds(), Duration.ofDays(1).toSeconds());
  }

  /**
   * Whether a supply of {@code days}, computed from an amount and a dosage, can be used. The amount
   * may count packs, and the dosage be a maximum or in another unit, so it is only a lower bound.
   */
  public static boolean coversDefaultSupply(int days) {
    return days >= DEFAULT_SUPPLY.toDays();
  }

  /** Returns when a fill at {@code time} runs out. */
  public static String addSupply(String time, @Nullable Duration supply) {
    Instant lastFill =
        Times.isPartialDate(time)
            ? Times.toEndInstant(time, null).minus(1, ChronoUnit.DAYS)
            : Times.toInstant(time, null);
    return lastFill.plus(Objects.requireNonNullElse(supply, DEFAULT_SUPPLY)).toString();
  }

  public Course removeEnds() {
    return new Course(
        steps.stream()
            .map(step -> new Step(step.start, null, step.duration, step.isSequential))
            .toList(),
        zone);
  }

  public Course removeDurations() {
    return new Course(
        steps.stream()
            .map(step -> new Step(step.start, step.end, null, step.isSequential))
            .toList(),
        zone);
  }

  public boolean hasTiming() {
    return steps.stream()
        .anyMatch(step -> step.start != null || step.end != null || step.duration != null);
  }

  /** Returns the earliest start, unless the first step has none. */
  public Optional<String> findStart() {
    return steps.isEmpty() || steps.getFirst().start == null
        ? Optional.empty()
        : steps.stream()
            .flatMap(step -> Stream.ofNullable(step.start))
            .min(Comparator.comparing(time -> Times.toInstant(time, zone)));
  }

  /** Returns the latest end of a course that begins at {@code start}, unless a step has none. */
  public Optional<String> findEnd(String start) {
    return visitSteps(start, (_, _) -> {});
  }

  /** Returns the qualifiers for the intervals between steps, in which the drug is not taken. */
  public List<String> listGapQualifiers(String start) {
    var qualifiers = new ArrayList<String>();
    List<Step> ordered =
        steps.stream().allMatch(step -> step.start != null)
            ? steps.stream()
                .sorted(
                    Comparator.comparing(
                        step -> Times.toInstant(Objects.requireNonNull(step.start), zone)))
                .toList()
            : steps;
    var _ =
        new Course(ordered, zone)
            .visitSteps(
                start,
                (previousEnd, nextStart) -> {
                  // Without a zone, a gap between two dates has the instants that it has in every
                  // zone.
                  Instant from =
                      Times.toEndInstant(
                          previousEnd, Objects.requireNonNullElse(zone, WESTERNMOST_OFFSET));
                  Instant to =
                      Times.toInstant(
                          nextStart, Objects.requireNonNullElse(zone, EASTERNMOST_OFFSET));
                  if (Duration.between(from, to).compareTo(DOSE_INTERVAL) > 0) {
                    qualifiers.add(Qualifiers.GAP + ":" + from + "/" + to);
                  }
                });
    return qualifiers.size() <= GAP_COUNT_MAX ? qualifiers : List.of(Qualifiers.GAP);
  }

  /**
   * Returns the result of {@link #findEnd(String)}. {@code visitor} receives each stated start
   * after the latest end of the steps before it.
   */
  private Optional<String> visitSteps(String start, BiConsumer<String, String> visitor) {
    Instant stepStart = Times.toEndInstant(start, zone);
    String latestEnd = null;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (step.start != null) {
        stepStart = Times.toEndInstant(step.start, zone);
        if (latestEnd != null) {
          visitor.accept(latestEnd, step.start);
        }
      } else if (step.isSequential && latestEnd != null) {
        stepStart = Times.toEndInstant(latestEnd, zone);
      }
      String end =
          step.end == null && step.duration != null
              ? stepStart.plus(step.duration).toString()
              : step.end;
      if (end == null && index + 1 < steps.size() && steps.get(index + 1).isSequential) {
        end = steps.get(index + 1).start;
      }
      if (end == null) {
        return Optional.empty();
      }
      if (latestEnd == null
          || Times.toEndInstant(end, zone).isAfter(Times.toEndInstant(latestEnd, zone))) {
        latestEnd = end;
      }
    }
    return Optional.ofNullable(latestEnd);
  }

  /** As {@link #findEnd(String)}, where a duration may be that of each of the fills. */
  public Optional<String> findEnd(String start, int refillCount) {
    Instant first = Times.toEndInstant(findStart().orElse(start), zone);
    return findEnd(start)
        .map(end ->
            hasStatedEnd() || refillCount <= 0
                ? end
                : first
                    .plus(
                        Duration.between(first, Instant.parse(end))
                            .multipliedBy(Math.min(refillCount, REFILL_COUNT_MAX) + 1))
                    .toString());
  }

  public boolean hasStatedEnd() {
    return steps.stream().anyMatch(step -> step.end != null);
  }

  /** Returns the days from a fill to the end of the course, if that follows it. */
  public Optional<Integer> findDaysSupply(String filledAt) {
    // A duration counts from the fill, which may be later than the order's start.
    var fromFill =
        new Course(
            steps.stream()
                .map(step ->
                    new Step(
                        step.start != null
                                && Times.toInstant(step.start, zone)
                                    .isAfter(Times.toInstant(filledAt, zone))
                            ? step.start
                            : null,
                        step.end,
                        step.duration,
                        step.isSequential))
                .toList(),
            zone);
    Instant start = Times.toInstant(filledAt, zone);
    return fromFill
        .findEnd(start.toString())
        .map(end -> Duration.between(start, Times.toEndInstant(end, zone)))
        .filter(supply -> supply.isPositive() && supply.compareTo(DURATION_MAX) <= 0)
        .map(Course::roundUpToDays);
  }
}
