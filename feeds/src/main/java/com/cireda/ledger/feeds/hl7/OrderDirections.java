package com.cireda.ledger.feeds.hl7;

import static com.cireda.ledger.feeds.Directions.addLabel;
import static com.cireda.ledger.feeds.Directions.joinWords;

import com.cireda.ledger.feeds.Directions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the dose, timing and instructions of an order as directions. */
final class OrderDirections {
  private OrderDirections() {}

  /** {@code drug} is the RXE or RXO in {@code group}, the segments after the ORC {@code order}. */
  static @Nullable String formatDirections(
      Hl7Segment order, Hl7Segment drug, List<Hl7Segment> group) {
    String text = readInstructions(drug, group);
    boolean isRequest = drug.name().equals("RXO");
    int doseField = isRequest ? 2 : 3;
    String minimum = drug.getText(doseField);
    String maximum = drug.getText(doseField + 1);
    int rateField = isRequest ? 21 : 23;
    var parts = new ArrayList<String>();
    if (!minimum.isEmpty()) {
      parts.add(
          Directions.formatDose(
              joinWords(
                  minimum,
                  maximum.equals(minimum) ? "" : addLabel("to", maximum),
                  drug.getCodedText(doseField + 2, 0))));
    }
    parts.add(addLabel("over", drug.getText(isRequest ? 17 : 22)));
    if (!drug.getText(rateField).isEmpty()) {
      parts.add(joinWords("at", drug.getText(rateField), drug.getCodedText(rateField + 1, 0)));
    }
    parts.add(formatRoutes(drug, group));
    parts.add(formatSteps(order, drug, group, text));
    if (!isRequest) {
      if (Directions.isAsNeeded(text + " " + parts.getLast()) && !drug.getText(19).isEmpty()) {
        parts.add(joinWords("daily total", formatQuantity(drug, 19)));
      }
      drug.streamCodedTexts(21).forEach(parts::add);
    }
    return Directions.joinSteps(Stream.of(Directions.completeStep(text, parts)));
  }

  /** Returns field 7 of {@code drug}, or else that of the RXO, with its product if that differs. */
  private static String readInstructions(Hl7Segment drug, List<Hl7Segment> group) {
    return Stream.concat(
            Stream.of(drug), group.stream().filter(other -> other.name().equals("RXO")))
        .flatMap(segment ->
            Stream.ofNullable(Directions.joinSteps(segment.streamCodedTexts(7)))
                .map(text -> {
                  DrugProduct product = DrugProduct.readProduct(segment);
                  return product.differsFrom(DrugProduct.readProduct(drug))
                      ? product.formatOrderedAs() + "; " + text
                      : text;
                }))
        .findFirst()
        .orElse("");
  }

  /** Each RXR after {@code drug} is an alternative route, with its site. */
  private static String formatRoutes(Hl7Segment drug, List<Hl7Segment> group) {
    return group.stream()
        .dropWhile(segment -> !segment.equals(drug))
        .filter(segment -> segment.name().equals("RXR"))
        .map(route -> joinWords(route.getCodedText(1, 0), route.getCodedText(2, 0)))
        .filter(route -> !route.isEmpty())
        .distinct()
        .collect(Collectors.joining(" or "));
  }

  /** One TQ1 segment, or one repetition of a TQ field. */
  private record Step(
      String quantity,
      String schedule,
      String duration,
      String totalCount,
      String priority,
      String condition,
      String instruction,
      String period) {
    String format(String text) {
      // A quantity of 1 is the default, and counts doses.
      return joinWords(
          quantity.equals("1") ? "" : Directions.formatDose(quantity),
          schedule,
          addLabel("for", duration),
          totalCount.isEmpty() ? "" : totalCount + " in total",
          priority.contains("PRN") ? Directions.formatAsNeeded(text, "") : "",
          condition,
          text.contains(instruction) ? "" : instruction);
    }
  }

  /** The pharmacy's timings replace the prescriber's, whose quantity may be of another product. */
  private static String formatSteps(
      Hl7Segment order, Hl7Segment drug, List<Hl7Segment> group, String text) {
    List<Hl7Segment> requested =
        group.stream().takeWhile(segment -> !segment.name().equals("RXE")).toList();
    List<Step> encodedSteps =
        selectSteps(
            readSegments(group.subList(requested.size(), group.size())),
            drug.name().equals("RXE") ? readField(drug, 1) : List.of());
    List<Step> steps =
        selectSteps(encodedSteps, selectSteps(readSegments(requested), readField(order, 7)));
    String label =
        requested.stream()
            .filter(segment -> segment.name().equals("RXO") && encodedSteps.isEmpty())
            .filter(_ -> steps.stream().anyMatch(step -> !step.quantity().isEmpty()))
            .map(DrugProduct::readProduct)
            .filter(product -> product.differsFrom(DrugProduct.readProduct(drug)))
            .map(DrugProduct::formatOrderedAs)
            .findFirst()
            .orElse("");
    // The period of a single step is that of the order.
    return Stream.concat(
            Stream.of(label),
            steps.stream()
                .map(step -> joinWords(step.format(text), steps.size() > 1 ? step.period() : "")))
        .filter(step -> !step.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /** Returns the first of the two that states something, or no steps. */
  private static List<Step> selectSteps(List<Step> preferred, List<Step> fallback) {
    return Stream.of(preferred, fallback)
        .filter(steps -> steps.stream().anyMatch(step -> !step.format("").isEmpty()))
        .findFirst()
        .orElse(List.of());
  }

  private static List<Step> readSegments(List<Hl7Segment> segments) {
    return segments.stream()
        .filter(segment -> segment.name().equals("TQ1"))
        .map(timing ->
            new Step(
                formatQuantity(timing, 2),
                joinWords(
                    formatRepeatPatterns(timing),
                    joinRepetitions(timing, 4),
                    addLabel("every", formatQuantity(timing, 5)),
                    addLabel("over", formatQuantity(timing, 13))),
                formatQuantity(timing, 6),
                timing.getText(14),
                joinRepetitions(timing, 9),
                timing.getFreeText(10, 0),
                timing.getFreeText(11, 0),
                formatPeriod(timing.getText(7), timing.getText(8))))
        .toList();
  }

  /** A local code in TQ1-3 means nothing without its text. */
  private static String formatRepeatPatterns(Hl7Segment timing) {
    return joinWords(
        IntStream.range(0, timing.countRepetitions(3))
            .mapToObj(
                index -> joinWords(timing.getText(3, index, 1), timing.getText(3, index, 1, 2)))
            .toArray(String[]::new));
  }

  private static String formatPeriod(String start, String end) {
    return joinWords(addLabel("from", formatDate(start)), addLabel("until", formatDate(end)));
  }

  private static String formatDate(String time) {
    return time.replaceFirst("^(\\d{4})(\\d\\d)(\\d\\d).*", "$1-$2-$3");
  }

  private static String formatQuantity(Hl7Segment segment, int field) {
    return joinWords(segment.getText(field), segment.getText(field, 2));
  }

  private static String joinRepetitions(Hl7Segment segment, int field) {
    return joinWords(segment.streamRepetitions(field).toArray(String[]::new));
  }

  private static List<Step> readField(Hl7Segment segment, int field) {
    return IntStream.range(0, segment.countRepetitions(field))
        .mapToObj(index ->
            new Step(
                joinWords(segment.getText(field, index, 1), segment.getText(field, index, 1, 2)),
                joinWords(segment.getText(field, index, 2), segment.getText(field, index, 2, 2)),
                segment.getText(field, index, 3),
                segment.getText(field, index, 12),
                segment.getText(field, index, 6),
                segment.getFreeText(field, index, 7),
                segment.getFreeText(field, index, 8),
                formatPeriod(segment.getText(field, index, 4), segment.getText(field, index, 5))))
        .toList();
  }
}
