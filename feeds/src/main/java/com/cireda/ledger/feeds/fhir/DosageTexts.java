package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.Directions.joinWords;
import static com.cireda.ledger.feeds.fhir.ValueTexts.formatValue;

import com.cireda.ledger.feeds.Directions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.BooleanType;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.Dosage;
import org.hl7.fhir.r4.model.Period;
import org.hl7.fhir.r4.model.PrimitiveType;
import org.hl7.fhir.r4.model.Timing;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Writes a medication's dosages as directions. */
final class DosageTexts {
  private DosageTexts() {}

  static @Nullable String formatDirections(List<Dosage> dosages) {
    return Directions.joinSteps(Dosages.sortSteps(dosages).stream().map(DosageTexts::formatStep));
  }

  private static String formatStep(Dosage dosage) {
    String text = Objects.toString(dosage.getText(), "");
    var parts = new ArrayList<String>();
    for (var amount : dosage.getDoseAndRate()) {
      parts.add(
          joinWords(
              Directions.formatDose(formatValue(amount.getDose())),
              addLabel("at", amount.getRate())));
    }
    Timing.TimingRepeatComponent repeat = dosage.getTiming().getRepeat();
    parts.add(formatValue(dosage.getMethod()));
    parts.add(formatValue(dosage.getRoute()));
    parts.add(formatValue(dosage.getTiming().getCode()));
    parts.add(formatFrequency(repeat));
    parts.add(
        repeat.getBounds() instanceof Period period
            ? formatValue(period)
            : addLabel("for", repeat.getBounds()));
    parts.add(formatValue(dosage.getSite()));
    parts.addAll(listRestrictions(dosage, repeat));
    if (dosage.getAsNeeded() instanceof CodeableConcept reason) {
      parts.add(Directions.formatAsNeeded(text, formatValue(reason)));
    } else if (dosage.getAsNeeded() instanceof BooleanType flag
        && Boolean.TRUE.equals(flag.getValue())) {
      parts.add(Directions.formatAsNeeded(text, ""));
    }
    dosage.getAdditionalInstruction().forEach(concept -> parts.add(formatValue(concept)));
    parts.add(Objects.toString(dosage.getPatientInstruction(), ""));
    return Directions.completeStep(text, parts);
  }

  private static String formatFrequency(Timing.TimingRepeatComponent repeat) {
    String count = formatBounds(repeat.getFrequencyElement(), repeat.getFrequencyMaxElement());
    String period = formatBounds(repeat.getPeriodElement(), repeat.getPeriodMaxElement());
    return joinWords(
        count.isEmpty() ? "" : count.equals("1") ? "once" : count + " times",
        period.isEmpty()
            ? ""
            : joinWords("every", period, formatValue(repeat.getPeriodUnitElement())));
  }

  private static List<String> listRestrictions(Dosage dosage, Timing.TimingRepeatComponent repeat) {
    String duration = formatBounds(repeat.getDurationElement(), repeat.getDurationMaxElement());
    String count = formatBounds(repeat.getCountElement(), repeat.getCountMaxElement());
    return List.of(
        joinValues(
            repeat.getOffsetElement().hasValue() ? repeat.getOffset() + " min from" : "when:",
            repeat.getWhen()),
        joinValues("on", repeat.getDayOfWeek()),
        joinValues("at", repeat.getTimeOfDay()),
        joinValues("on", dosage.getTiming().getEvent()),
        duration.isEmpty()
            ? ""
            : joinWords("over", duration, formatValue(repeat.getDurationUnitElement())),
        count.isEmpty() ? "" : count + " in total",
        addLabel("at most", dosage.getMaxDosePerPeriod()),
        addLabel("per dose at most", dosage.getMaxDosePerAdministration()),
        addLabel("per lifetime at most", dosage.getMaxDosePerLifetime()));
  }

  private static String formatBounds(PrimitiveType<?> minimum, PrimitiveType<?> maximum) {
    return joinWords(formatValue(minimum), addLabel(minimum.hasValue() ? "to" : "up to", maximum));
  }

  private static String joinValues(String label, List<? extends Type> values) {
    List<String> texts =
        values.stream().map(ValueTexts::formatValue).filter(text -> !text.isEmpty()).toList();
    return texts.isEmpty() ? "" : label + " " + String.join(" and ", texts);
  }

  private static String addLabel(String label, @Nullable Type value) {
    return joinValues(label, Stream.ofNullable(value).toList());
  }
}
