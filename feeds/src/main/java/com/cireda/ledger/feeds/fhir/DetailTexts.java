package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.Directions.addLabel;
import static com.cireda.ledger.feeds.Directions.joinWords;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.hasCode;
import static com.cireda.ledger.feeds.fhir.ValueTexts.formatValue;
import static java.util.stream.Collectors.joining;

import com.cireda.ledger.feeds.Details;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.AllergyIntolerance;
import org.hl7.fhir.r4.model.AllergyIntolerance.AllergyIntoleranceReactionComponent;
import org.hl7.fhir.r4.model.Annotation;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.Observation;
import org.hl7.fhir.r4.model.Observation.ObservationComponentComponent;
import org.hl7.fhir.r4.model.Observation.ObservationReferenceRangeComponent;
import org.hl7.fhir.r4.model.Range;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Details} of resources. */
final class DetailTexts {
  private DetailTexts() {}

  static List<String> listNotes(List<Annotation> notes) {
    return notes.stream().map(Annotation::getText).filter(Objects::nonNull).toList();
  }

  static @Nullable String formatNotes(List<Annotation> notes) {
    return Details.joinParts(Stream.empty(), listNotes(notes));
  }

  /** {@code part} is a component of {@code result}, or has the result's own elements. */
  static @Nullable String formatResult(Observation result, ObservationComponentComponent part) {
    return Details.formatResult(
        result.getStatus() == Observation.ObservationStatus.PRELIMINARY,
        part.getInterpretation().stream().map(ValueTexts::formatValue),
        part.getReferenceRange().stream()
            .map(DetailTexts::formatRange)
            .filter(range -> !range.isEmpty())
            .collect(joining(", ")),
        Stream.of(
            addLabel("No value:", formatValue(part.getDataAbsentReason())),
            addLabel("Site", formatValue(result.getBodySite())),
            addLabel("Specimen", formatValue(result.getSpecimen().getDisplayElement()))),
        List.of(listNotes(result.getNote())));
  }

  private static String formatRange(ObservationReferenceRangeComponent range) {
    String bounds = formatValue(new Range().setLow(range.getLow()).setHigh(range.getHigh()));
    return joinWords(
        formatValue(range.getType()),
        bounds.isEmpty() ? formatValue(range.getTextElement()) : bounds,
        addLabel("for", joinConcepts(range.getAppliesTo())),
        addLabel("at age", formatValue(range.getAge())));
  }

  static @Nullable String formatAllergy(AllergyIntolerance allergy) {
    return Details.joinParts(
        Stream.concat(
            allergy.getReaction().stream().map(DetailTexts::formatReaction),
            Stream.of(
                addLabel("Criticality", formatValue(allergy.getCriticalityElement())),
                allergy.getType() == AllergyIntolerance.AllergyIntoleranceType.INTOLERANCE
                    ? "Intolerance"
                    : "",
                hasCode(allergy.getVerificationStatus(), "unconfirmed") ? "Unconfirmed" : "")),
        listNotes(allergy.getNote()));
  }

  private static String formatReaction(AllergyIntoleranceReactionComponent reaction) {
    return joinWords(
        Details.formatReaction(
            reaction.getManifestation().stream().map(ValueTexts::formatValue),
            formatValue(reaction.getSeverityElement())),
        formatValue(reaction.getDescriptionElement()),
        String.join(" ", listNotes(reaction.getNote())));
  }

  private static String joinConcepts(List<CodeableConcept> concepts) {
    return concepts.stream().map(ValueTexts::formatValue).collect(joining(", "));
  }
}
