package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.SecurityLabels;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the fields by which a message restricts the access to its records. */
final class ConfidentialityFields {
  /** The indicators and codes whose values are labels as they are. */
  private static final Map<String, List<Integer>> FIELDS_BY_SEGMENT =
      Map.of(
          "MSH", List.of(26, 27),
          "ARV", List.of(3, 7, 8),
          "PD1", List.of(12),
          "PV2", List.of(22),
          "ORC", List.of(28),
          "DG1", List.of(18));

  /** These cover all records of their patient or, before the first PID, of their message. */
  private static final Set<String> SHARED_SEGMENTS = Set.of("MSH", "ARV", "PD1", "PV1", "PV2");

  /** The values of table 0717 that restrict only demographics, a location or registries. */
  private static final Pattern NON_CLINICAL_RESTRICTION = Pattern.compile("DEM|LOC|OO|PID-\\d+");

  private ConfidentialityFields() {}

  /** Lists the labels that {@code segments} state for all records, up to their first PID. */
  static List<String> listSharedLabels(List<Hl7Segment> segments) {
    return segments.stream()
        .takeWhile(segment -> !segment.name().equals("PID"))
        .filter(segment -> SHARED_SEGMENTS.contains(segment.name()))
        .flatMap(ConfidentialityFields::streamLabels)
        .toList();
  }

  static Stream<String> streamLabels(Hl7Segment segment) {
    if (segment.name().equals("PV1")) {
      // Each site has its own kinds of VIP.
      return SecurityLabels.isRestriction(segment.getText(16)) ? Stream.of("VIP") : Stream.empty();
    }
    if (segment.name().equals("ARV") && segment.getCode(2).equals("D")) {
      return Stream.empty();
    }
    return FIELDS_BY_SEGMENT.getOrDefault(segment.name(), List.of()).stream()
        .flatMap(segment::streamRepetitions)
        .filter(code -> !NON_CLINICAL_RESTRICTION.matcher(code).matches());
  }
}
