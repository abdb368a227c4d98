package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.fhir.ResourceFacts.findTime;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.getEnd;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.getTime;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.requireStatus;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.fhir.ResourceFacts.Stage;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.Dosage;
import org.hl7.fhir.r4.model.MedicationDispense;
import org.hl7.fhir.r4.model.MedicationRequest;
import org.hl7.fhir.r4.model.MedicationStatement;
import org.hl7.fhir.r4.model.Quantity;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Translates orders, fills and reported use. */
final class MedicationResources {
  /** What rules assume for a fill that does not state it. */
  private static final int DEFAULT_SUPPLY_DAYS = 30;

  private MedicationResources() {}

  static void translateRequest(MedicationRequest request, Translation translation) {
    var facts = new ResourceFacts(request, request.getSubject(), translation);
    String status = requireStatus(request.getStatusElement().getValueAsString());
    if (status.equals("cancelled") || status.equals("entered-in-error")) {
      facts.addRetraction("");
    } else if (status.equals("draft")
        || request.getIntent() == MedicationRequest.MedicationRequestIntent.PROPOSAL
        || request.getIntent() == MedicationRequest.MedicationRequestIntent.OPTION) {
      facts.addUnsupported("draft, proposal or option");
    } else {
      Type validity = request.getDispenseRequest().getValidityPeriod();
      Type bounds =
          request.getDosageInstruction().isEmpty()
              ? null
              : request.getDosageInstruction().getLast().getTiming().getRepeat().getBounds();
      addCourse(
          facts,
          "medicationOrder",
          status,
          request.getDoNotPerform(),
          request.getMedication(),
          request.getDosageInstruction(),
          getTime("authoredOn or validityPeriod", request.getAuthoredOnElement(), validity, bounds),
          translation.<@Nullable String>chooseReading(
              findOrderEnd(request, bounds), findTime(getEnd(bounds), getEnd(validity))));
    }
  }

  /** The validity period limits dispensing, and the last fill is taken after it. */
  private static @Nullable String findOrderEnd(MedicationRequest request, @Nullable Type bounds) {
    String end = findTime(getEnd(bounds));
    String lastFill = findTime(getEnd(request.getDispenseRequest().getValidityPeriod()));
    if (end != null || lastFill == null) {
      return end;
    }
    int supplyDays =
        Objects.requireNonNullElse(
            toDays(request.getDispenseRequest().getExpectedSupplyDuration()), DEFAULT_SUPPLY_DAYS);
    return Times.toInstant(lastFill, null).plus(supplyDays, ChronoUnit.DAYS).toString();
  }

  static void translateStatement(MedicationStatement statement, Translation translation) {
    var facts = new ResourceFacts(statement, statement.getSubject(), translation);
    String status = requireStatus(statement.getStatusElement().getValueAsString());
    switch (status) {
      case "entered-in-error" -> facts.addRetraction("");
      case "intended" -> facts.addUnsupported(status);
      default ->
          addCourse(
              facts,
              "medicationStatement",
              status,
              status.equals("not-taken"),
              statement.getMedication(),
              statement.getDosage(),
              getTime(
                  "effective[x] or dateAsserted",
                  statement.getEffective(),
                  statement.getDateAssertedElement()),
              findTime(getEnd(statement.getEffective())));
    }
  }

  static void translateDispense(MedicationDispense dispense, Translation translation) {
    var facts = new ResourceFacts(dispense, dispense.getSubject(), translation);
    String status = requireStatus(dispense.getStatusElement().getValueAsString());
    switch (status) {
      case "cancelled", "declined", "stopped", "entered-in-error" -> facts.addRetraction("");
      case "preparation", "in-progress", "on-hold" -> facts.addUnsupported(status);
      default -> {
        requirePositive(dispense.getQuantity());
        facts.addFact(
            addRoute(
                    facts.startFact("medicationDispense", Stage.CURRENT, dispense.getMedication()),
                    dispense.getDosageInstruction(),
                    translation)
                .validFrom(
                    getTime(
                        "whenHandedOver or whenPrepared",
                        dispense.getWhenHandedOverElement(),
                        dispense.getWhenPreparedElement()))
                .daysSupply(readDaysSupply(dispense.getDaysSupply(), translation)));
      }
    }
  }

  static void requirePositive(Quantity amount) {
    if (amount.hasValue() && amount.getValue().signum() <= 0) {
      throw new InvalidRecordException(
          "quantity is "
              + amount.getValue()
              + ", which may reverse all or part of a fill; send a reversal with status cancelled");
    }
  }

  static @Nullable Integer readDaysSupply(Quantity supply, Translation translation) {
    Integer days = toDays(supply);
    return days == null && supply.hasValue()
        ? translation.<@Nullable Integer>chooseReading(null, 0)
        : days;
  }

  /** Senders write 0 for an unknown supply. */
  private static @Nullable Integer toDays(Quantity supply) {
    if (!supply.hasValue() || supply.getValue().signum() == 0) {
      return null;
    }
    String unit = Objects.toString(supply.hasCode() ? supply.getCode() : supply.getUnit(), "d");
    int daysPerUnit =
        switch (unit.toLowerCase(Locale.ROOT)) {
          case "d", "day", "days" -> 1;
          case "wk", "week", "weeks" -> 7;
          case "mo", "month", "months" -> 30;
          default ->
              throw new InvalidRecordException(
                  "daysSupply has unit '" + unit + "'; expected d, wk or mo");
        };
    return (int) Math.ceil(supply.getValue().doubleValue() * daysPerUnit);
  }

  /** A course that ended at an unknown time is negated, or it would count as taken for ever. */
  private static void addCourse(
      ResourceFacts facts,
      String type,
      String status,
      boolean negated,
      @Nullable Type medication,
      List<Dosage> dosages,
      String start,
      @Nullable String plannedEnd) {
    boolean interrupted = status.equals("stopped") || status.equals("on-hold");
    boolean ended = interrupted || status.equals("completed");
    String end = plannedEnd;
    if (ended) {
      String updatedAt = facts.findEnd(start);
      // An interrupted course did not reach its planned end.
      end =
          Stream.of(interrupted && updatedAt == null ? null : plannedEnd, updatedAt)
              .filter(Objects::nonNull)
              .min(Comparator.comparing(time -> Times.toInstant(time, ZoneOffset.UTC)))
              .orElse(null);
    }
    Stage stage =
        ended && !status.equals("on-hold")
            ? Stage.ENDED
            : ended || negated ? Stage.AMENDED : Stage.CURRENT;
    facts.addFact(
        addRoute(facts.startFact(type, stage, medication), dosages, facts.translation)
            .validFrom(start)
            .validTo(end)
            .negated(negated || (ended && end == null)));
  }

  private static Observation.Builder addRoute(
      Observation.Builder fact, List<Dosage> dosages, Translation translation) {
    boolean topical =
        !dosages.isEmpty() && dosages.stream().allMatch(dosage -> isTopical(dosage.getRoute()));
    boolean hasRouteCode =
        dosages.stream().allMatch(dosage -> ResourceFacts.hasCode(dosage.getRoute(), "6064005"));
    return topical && translation.chooseReading(true, hasRouteCode)
        ? fact.qualifier(Qualifiers.TOPICAL)
        : fact;
  }

  private static boolean isTopical(CodeableConcept route) {
    return Stream.concat(
            Stream.of(route.getText()),
            route.getCoding().stream()
                .flatMap(coding -> Stream.of(coding.getCode(), coding.getDisplay())))
        .filter(Objects::nonNull)
        .anyMatch(Qualifiers::isTopicalRoute);
  }
}
