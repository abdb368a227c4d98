package com.cireda.ledger.feeds;

import static com.cireda.ledger.feeds.Directions.addLabel;
import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes what qualifies a result, an allergy or a drug for its reader. No rule reads it. */
public final class Details {
  /** The common codes of HL7 table 0078, which FHIR's interpretations share. */
  private static final Map<String, String> INTERPRETATIONS =
      Map.ofEntries(
          entry("N", "Normal"),
          entry("A", "Abnormal"),
          entry("AA", "Critical abnormal"),
          entry("H", "High"),
          entry("HH", "Critical high"),
          entry("L", "Low"),
          entry("LL", "Critical low"),
          entry("S", "Susceptible"),
          entry("I", "Intermediate"),
          entry("R", "Resistant"),
          entry("POS", "Positive"),
          entry("NEG", "Negative"));

  /** The value of a result that its source sent only as a document. No rule can compare it. */
  public static final String DOCUMENT_VALUE = "(document, not shown)";

  private Details() {}

  /** Each of {@code comments} has the lines of one text, which a resend may extend. */
  public static @Nullable String formatResult(
      boolean isPreliminary,
      Stream<String> interpretations,
      String referenceRange,
      Stream<String> remarks,
      List<List<String>> comments) {
    return joinParts(
        Stream.of(
                Stream.of(isPreliminary ? "Preliminary" : ""),
                interpretations.map(text -> INTERPRETATIONS.getOrDefault(text, text)),
                Stream.of(addLabel("Reference", referenceRange)),
                remarks,
                comments.stream().map(Details::joinLines))
            .flatMap(parts -> parts),
        List.of());
  }

  public static String formatReaction(Stream<String> manifestations, String severity) {
    String text = manifestations.filter(name -> !name.isEmpty()).collect(Collectors.joining(", "));
    return severity.isEmpty() ? text : (text.isEmpty() ? "Reaction" : text) + " (" + severity + ")";
  }

  /** Returns null if all are blank. {@code comments} may be the lines of one text. */
  public static @Nullable String joinParts(Stream<String> parts, List<String> comments) {
    return Directions.joinSteps(Stream.concat(parts, Stream.of(joinLines(comments))).distinct());
  }

  private static String joinLines(List<String> lines) {
    return String.join(" ", lines).replaceAll("\\s+", " ");
  }
}
