package com.cireda.ledger.feeds.hl7;

import static com.cireda.ledger.feeds.Directions.joinWords;

import com.cireda.ledger.feeds.Directions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    String text =
        Objects.toString(
            Directions.joinSteps(
                IntStream.range(0, drug.countRepetitions(7))
                    .mapToObj(index -> drug.getCodedText(7, index))),
            "");
    int doseField = drug.name().equals("RXO") ? 2 : 3;
    String minimum = drug.getText(doseField);
    String maximum = drug.getText(doseField + 1);
    List<Step> steps = listSteps(order, drug, group);
    var parts = new ArrayList<String>();
    // A text with the dose is the sender's own wording of the dose and of a single schedule.
    boolean statesDose =
        !text.isEmpty() && (minimum.isEmpty() || Directions.containsNumber(text, minimum));
    if (!statesDose && !minimum.isEmpty()) {
      parts.add(
          joinWords(
              minimum,
              maximum.isEmpty() || maximum.equals(minimum) ? "" : "to " + maximum,
              drug.getCodedText(doseField + 2, 0)));
    }
    parts.add(
        steps.stream()
            .map(step -> step.format(text, !statesDose || steps.size() > 1))
            .filter(step -> !step.isEmpty())
            .collect(Collectors.joining("; ")));
    return Directions.joinSteps(Stream.of(Directions.completeStep(text, parts)));
  }

  /** One TQ1 segment, or one repetition of a TQ field. */
  private record Step(
      String quantity,
      String schedule,
      String duration,
      String priority,
      String condition,
      String instruction) {
    String format(String text, boolean includesSchedule) {
      boolean hasSchedule = includesSchedule && !schedule.isEmpty();
      // A quantity of 1 is the default, and counts doses.
      return joinWords(
          includesSchedule && !quantity.equals("1") ? quantity : "",
          hasSchedule ? schedule : "",
          hasSchedule && !duration.isEmpty() ? "for " + duration : "",
          priority.contains("PRN") || (!hasSchedule && schedule.contains("PRN"))
              ? Directions.formatAsNeeded(text, "")
              : "",
          condition,
          text.contains(instruction) ? "" : instruction);
    }
  }

  /** The pharmacy's timings replace the prescriber's. */
  private static List<Step> listSteps(Hl7Segment order, Hl7Segment drug, List<Hl7Segment> group) {
    List<Hl7Segment> requested =
        group.stream().takeWhile(segment -> !segment.name().equals("RXE")).toList();
    return Stream.of(
            readSegments(group.subList(requested.size(), group.size())),
            drug.name().equals("RXE") ? readField(drug, 1) : List.<Step>of(),
            readSegments(requested),
            readField(order, 7))
        .filter(steps -> steps.stream().anyMatch(step -> !step.format("", true).isEmpty()))
        .findFirst()
        .orElse(List.of());
  }

  private static List<Step> readSegments(List<Hl7Segment> segments) {
    return segments.stream()
        .filter(segment -> segment.name().equals("TQ1"))
        .map(timing ->
            new Step(
                joinWords(timing.getText(2), timing.getText(2, 2)),
                joinWords(joinRepetitions(timing, 3), joinRepetitions(timing, 4)),
                joinWords(timing.getText(6), timing.getText(6, 2)),
                joinRepetitions(timing, 9),
                timing.getFreeText(10, 0),
                timing.getFreeText(11, 0)))
        .toList();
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
                segment.getText(field, index, 6),
                segment.getFreeText(field, index, 7),
                segment.getFreeText(field, index, 8)))
        .toList();
  }
}
