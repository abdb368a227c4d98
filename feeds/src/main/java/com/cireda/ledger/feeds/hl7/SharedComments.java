package com.cireda.ledger.feeds.hl7;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the NTE segments of a message that belong to no OBX, by the results that they cover. */
final class SharedComments {
  /** An NTE belongs to the last of these before it. */
  private static final Set<String> OWNERS =
      Set.of("MSH", "PID", "ORC", "OBR", "OBX", "SPM", "AL1", "IAM");

  private SharedComments() {}

  /** Lists the comments of the segment that {@code following} follows. */
  static Stream<Hl7Segment> streamOwnComments(List<Hl7Segment> following) {
    return following.stream()
        .takeWhile(segment -> !OWNERS.contains(segment.name()))
        .filter(segment -> segment.name().equals("NTE"));
  }

  /** Lists the comments of those of {@code segments} that are an ORC or a specimen. */
  static Stream<Hl7Segment> streamGroupComments(List<Hl7Segment> segments) {
    return IntStream.range(0, segments.size())
        .filter(index -> Set.of("ORC", "SPM").contains(segments.get(index).name()))
        .boxed()
        .flatMap(index -> streamOwnComments(segments.subList(index + 1, segments.size())));
  }
}
