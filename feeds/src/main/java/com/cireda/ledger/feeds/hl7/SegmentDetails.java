package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.feeds.Details;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Details} of allergies and drugs, and reads comments. */
final class SegmentDetails {
  /** Table 0128. */
  private static final Map<String, String> SEVERITIES =
      Map.of("SV", "severe", "MO", "moderate", "MI", "mild", "U", "");

  /** Table 0436, without the allergy itself. */
  private static final Map<String, String> SENSITIVITIES =
      Map.of(
          "AD",
          "Adverse reaction",
          "CT",
          "Contraindication",
          "IN",
          "Intolerance",
          "SE",
          "Side effect");

  /** The values of table 0438 that qualify an active allergy. */
  private static final Map<String, String> CLINICAL_STATUSES =
      Map.of("U", "Unconfirmed", "P", "Pending", "S", "Suspect", "D", "Doubt raised");

  private SegmentDetails() {}

  /** {@code allergy} is an AL1, or an IAM, whose reactions may have IAR segments of their own. */
  static @Nullable String formatAllergy(Hl7Segment allergy, List<Hl7Segment> following) {
    boolean isIam = allergy.name().equals("IAM");
    List<Hl7Segment> group =
        following.stream()
            .takeWhile(segment -> Set.of("NTE", "IAR").contains(segment.name()))
            .toList();
    return Details.joinParts(
        Streams.concat(
            Stream.of(formatReaction(allergy, 5, 4)),
            group.stream()
                .filter(segment -> segment.name().equals("IAR"))
                .map(reaction -> formatReaction(reaction, 1, 2)),
            Stream.of(
                isIam ? SENSITIVITIES.getOrDefault(allergy.getCode(9), "") : "",
                isIam ? CLINICAL_STATUSES.getOrDefault(allergy.getCode(17), "") : "")),
        listComments(group.stream().filter(segment -> segment.name().equals("NTE"))));
  }

  private static String formatReaction(Hl7Segment segment, int reactionField, int severityField) {
    return Details.formatReaction(
        segment.streamCodedTexts(reactionField),
        SEVERITIES.getOrDefault(
            segment.getCode(severityField), segment.getCodedText(severityField, 0)));
  }

  /** {@code group} has the segments of an order or a fill. Its results have their own comments. */
  static @Nullable String formatDrug(Stream<String> remarks, List<Hl7Segment> group) {
    return Details.joinParts(
        remarks,
        listComments(
            group.stream()
                .takeWhile(segment -> !segment.name().equals("OBX"))
                .filter(segment -> segment.name().equals("NTE"))));
  }

  /** Reads NTE segments, and OBX segments that continue a result. A caret in a text is kept. */
  static List<String> listComments(Stream<Hl7Segment> segments) {
    return readComments(
        segments,
        (segment, _) ->
            segment.name().equals("OBX")
                && Set.of("CE", "CWE", "CNE").contains(segment.getCode(2)));
  }

  /** As {@link #listComments}, without a first component that may be the code of the second. */
  static List<String> listCommentsWithoutCodes(List<Hl7Segment> segments) {
    return readComments(
        segments.stream(),
        (segment, repetition) ->
            !segment.getText(getCommentField(segment), repetition, 1).contains(" ")
                && !segment.getText(getCommentField(segment), repetition, 2).matches("\\d.*"));
  }

  private static List<String> readComments(
      Stream<Hl7Segment> segments, BiPredicate<Hl7Segment, Integer> isCoded) {
    return segments
        .flatMap(segment -> {
          int field = getCommentField(segment);
          return IntStream.range(0, segment.countRepetitions(field))
              .mapToObj(repetition ->
                  isCoded.test(segment, repetition)
                      ? segment.getCodedText(field, repetition)
                      : segment.getFreeText(field, repetition));
        })
        .map(text -> text.replace("\\.br\\", "\n"))
        .toList();
  }

  private static int getCommentField(Hl7Segment segment) {
    return segment.name().equals("NTE") ? 3 : 5;
  }
}
