package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An MSH-7 in UTC leaves open whether the message's other times are in UTC or in the source's zone.
 * They are read in the latter, which one sender's messages may show to be wrong.
 */
final class UtcMessages {
  private static final Duration CLOCK_SKEW_MAX = Duration.ofMinutes(5);

  /** The times of what has happened when a message is sent. */
  private static final Map<String, List<Integer>> PAST_FIELDS_BY_SEGMENT =
      Map.of(
          "EVN",
          List.of(2),
          "OBR",
          List.of(7, 22),
          "OBX",
          List.of(14),
          "ORC",
          List.of(9),
          "RXD",
          List.of(3));

  private UtcMessages() {}

  /** Describes a time that follows its message in the source's zone, and is nearer to it in UTC. */
  static Optional<String> findZoneError(List<Hl7Segment> segments) {
    Hl7Segment header = segments.getFirst();
    if (!header.hasOffset(7) || header.hasNonZeroOffset(7)) {
      return Optional.empty();
    }
    Instant sentAt = readTime(header, 7, ZoneOffset.UTC);
    for (Hl7Segment segment : segments) {
      for (int field : PAST_FIELDS_BY_SEGMENT.getOrDefault(segment.name(), List.of())) {
        Duration lead = Duration.between(sentAt, readTime(segment, field, segment.zone()));
        if (lead.compareTo(CLOCK_SKEW_MAX) > 0
            && Duration.between(sentAt, readTime(segment, field, ZoneOffset.UTC))
                    .abs()
                    .compareTo(lead)
                < 0) {
          return Optional.of(
              "%s-%d was read in the source's zone %s, in which it follows MSH-7; if the sender means UTC, give the source the zone UTC and import its messages again"
                  .formatted(segment.name(), field, segment.zone()));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the epoch unless the field has a valid time of day. */
  private static Instant readTime(Hl7Segment segment, int field, @Nullable ZoneId zone) {
    try {
      return new Hl7Segment(segment.name(), segment.segment(), zone)
          .findTime(field)
          .filter(time -> !Times.isPartialDate(time))
          .map(Instant::parse)
          .orElse(Instant.EPOCH);
    } catch (InvalidRecordException _) {
      return Instant.EPOCH; // The translation of its segment reports it.
    }
  }
}
