package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Recognizes an MSH-7 that an interface engine stamped in UTC on a message with local times. */
final class UtcHeaders {
  /** Includes an hour by which the source's zone or its daylight saving time may be wrong. */
  private static final Duration CLOCK_SKEW_MAX = Duration.ofMinutes(90);

  /** The fields, by segment, whose times precede their message. */
  private static final Map<String, List<Integer>> PAST_TIME_FIELDS =
      Map.of(
          "EVN", List.of(2, 6),
          "ORC", List.of(9),
          "OBR", List.of(22),
          "OBX", List.of(14, 19),
          "RXD", List.of(3),
          "ZWM", List.of(1));

  private UtcHeaders() {}

  /**
   * Whether MSH-7 is in UTC, and the message's latest event is at that time only in {@code
   * sourceZone}, or follows it only in UTC.
   */
  static boolean isStampedAlone(List<Hl7Segment> segments, ZoneId sourceZone) {
    Hl7Segment header = segments.getFirst();
    if (!header.hasOffset(7) || header.hasNonZeroOffset(7)) {
      return false;
    }
    Instant sentAt = Times.toEndInstant(header.findTime(7).orElseThrow(), null);
    Optional<Duration> localLead = findLead(segments, sourceZone, sentAt);
    Optional<Duration> utcLead = findLead(segments, ZoneOffset.UTC, sentAt);
    if (localLead.isEmpty() || utcLead.isEmpty() || localLead.get().compareTo(CLOCK_SKEW_MAX) > 0) {
      return false;
    }
    return utcLead.get().compareTo(CLOCK_SKEW_MAX) > 0
        || (localLead.get().abs().compareTo(CLOCK_SKEW_MAX) <= 0
            && localLead.get().abs().compareTo(utcLead.get().abs()) < 0);
  }

  /** Returns by how much the latest past event without an offset follows {@code sentAt}. */
  private static Optional<Duration> findLead(
      List<Hl7Segment> segments, ZoneId zone, Instant sentAt) {
    return segments.stream()
        .map(segment -> new Hl7Segment(segment.name(), segment.segment(), zone))
        .flatMap(segment ->
            listPastFields(segment).stream().flatMap(field -> streamTime(segment, field)))
        .max(Comparator.naturalOrder())
        .map(time -> Duration.between(sentAt, time));
  }

  /** An order without a result may have its planned time in OBR-7. */
  private static List<Integer> listPastFields(Hl7Segment segment) {
    return segment.name().equals("OBR") && !Set.of("O", "I", "S", "X").contains(segment.getCode(25))
        ? List.of(7, 22)
        : PAST_TIME_FIELDS.getOrDefault(segment.name(), List.of());
  }

  private static Stream<Instant> streamTime(Hl7Segment segment, int field) {
    try {
      return segment
          .findTime(field)
          .filter(time -> !Times.isPartialDate(time) && !segment.hasOffset(field))
          .map(Instant::parse)
          .stream();
    } catch (InvalidRecordException _) {
      return Stream.empty(); // The segment's translation reports it.
    }
  }
}
