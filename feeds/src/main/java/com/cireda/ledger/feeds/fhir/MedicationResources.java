package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.fhir.ResourceFacts.findTime;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.getEnd;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.getTime;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.requireStatus;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.Course;
import com.cireda.ledger.feeds.Directions;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.fhir.ResourceFacts.Stage;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.Annotation;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.Dosage;
import org.hl7.fhir.r4.model.Medication;
import org.hl7.fhir.r4.model.MedicationDispense;
import org.hl7.fhir.r4.model.MedicationRequest;
import org.hl7.fhir.r4.model.MedicationStatement;
import org.hl7.fhir.r4.model.Quantity;
import org.hl7.fhir.r4.model.Reference;
import org.hl7.fhir.r4.model.Substance;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Translates orders, fills and reported use. */
final class MedicationResources {

  private MedicationResources() {}

  static void translateRequest(MedicationRequest request, Translation translation) {
    var facts = new ResourceFacts(request, request.getSubject(), translation);
    String status = requireStatus(request.getStatusElement().getValueAsString());
    if (status.equals("cancelled") || status.equals("entered-in-error")) {
      facts.addRetraction("");
    } else if (status.equals("draft")
        || request.getIntent() == MedicationRequest.MedicationRequestIntent.PROPOSAL
        || request.getIntent() == MedicationRequest.MedicationRequestIntent.OPTION) {
      facts.addVersionWithoutFact("draft, proposal or option");
    } else {
      Type validity = request.getDispenseRequest().getValidityPeriod();
      Course course = Dosages.readCourse(request.getDosageInstruction());
      String start =
          Stream.of(
                  findTime(request.getAuthoredOnElement(), validity),
                  course.findStart().orElse(null))
              .filter(Objects::nonNull)
              .min(Comparator.comparing(time -> Times.toEndInstant(time, null)))
              .orElseThrow(() ->
                  new InvalidRecordException(
                      "no valid time: expected authoredOn or validityPeriod"));
      String end =
          findOrderEnd(
              request,
              course,
              start,
              facts.findUpdateTime() == null
                  ? null
                  : Objects.requireNonNullElse(facts.findEnd(start), start));
      if (end == null && status.equals("completed")) {
        // Its completion cannot precede its start.
        end =
            findOrderEnd(request, course, start, findLater(start, course.findStart().orElse(null)));
      }
      addCourse(
          facts,
          "medicationOrder",
          status,
          Boolean.TRUE.equals(request.getDoNotPerformElement().getValue()),
          request.getMedication(),
          request.getDosageInstruction(),
          request.getNote(),
          Directions.joinName(Stream.ofNullable(request.getRequester().getDisplay())),
          start,
          end,
          findExpectedEnd(request, course, start));
    }
  }

  /** A duration counts from the first day of dispensing, and a later fill extends it. */
  private static @Nullable String findOrderEnd(
      MedicationRequest request, Course course, String start, @Nullable String updatedAt) {
    String firstFill = findLater(start, findTime(request.getDispenseRequest().getValidityPeriod()));
    Integer repeatCount =
        request.getDispenseRequest().getNumberOfRepeatsAllowedElement().getValue();
    return course
        .findEnd(firstFill, Objects.requireNonNullElse(repeatCount, 0))
        .map(end ->
            course.hasStatedEnd()
                ? end
                : findLater(end, findSupplyEnd(request, firstFill, updatedAt)))
        .orElseGet(() -> findSupplyEnd(request, firstFill, updatedAt));
  }

  /** Returns the latest end that the request itself supports, whatever its last update. */
  private static String findExpectedEnd(MedicationRequest request, Course course, String start) {
    return Objects.requireNonNullElseGet(
        findOrderEnd(request, course, start, null),
        () -> Course.addSupply(Course.addSupply(start, readSupply(request)), readSupply(request)));
  }

  private static @Nullable Duration readSupply(MedicationRequest request) {
    return Dosages.readDuration(
        request.getDispenseRequest().getExpectedSupplyDuration(), "expectedSupplyDuration");
  }

  private static String findLater(String first, @Nullable String second) {
    return second != null
            && Times.toEndInstant(second, null).isAfter(Times.toEndInstant(first, null))
        ? second
        : first;
  }

  /**
   * Returns when the last fill runs out. An order may be completed as soon as that is dispensed.
   */
  private static @Nullable String findSupplyEnd(
      MedicationRequest request, String start, @Nullable String updatedAt) {
    var dispensing = request.getDispenseRequest();
    Duration supply = readSupply(request);
    String lastFill = findTime(getEnd(dispensing.getValidityPeriod()));
    if (request.getStatus() == MedicationRequest.MedicationRequestStatus.COMPLETED) {
      lastFill = findEarlier(lastFill, updatedAt);
    }
    Integer repeatCount = dispensing.getNumberOfRepeatsAllowedElement().getValue();
    if (findTime(getEnd(dispensing.getValidityPeriod())) == null
        && supply != null
        && repeatCount != null) {
      // The first fill may be a default supply later than the order.
      lastFill =
          findEarlier(
              lastFill,
              Course.addSupply(Course.addSupply(start, null), supply.multipliedBy(repeatCount)));
    }
    return lastFill == null ? null : Course.addSupply(lastFill, supply);
  }

  private static @Nullable String findEarlier(@Nullable String first, @Nullable String second) {
    return Stream.of(first, second)
        .filter(Objects::nonNull)
        .min(Comparator.comparing(time -> Times.toInstant(time, ZoneOffset.UTC)))
        .orElse(null);
  }

  static void translateStatement(MedicationStatement statement, Translation translation) {
    var facts = new ResourceFacts(statement, statement.getSubject(), translation);
    String status = requireStatus(statement.getStatusElement().getValueAsString());
    switch (status) {
      case "entered-in-error" -> facts.addRetraction("");
      case "intended" -> facts.addVersionWithoutFact(status);
      default -> {
        String start =
            getTime(
                "effective[x] or dateAsserted",
                statement.getEffective(),
                statement.getDateAssertedElement());
        String end = findTime(getEnd(statement.getEffective()));
        if (findTime(statement.getEffective()) == null) {
          start = Objects.requireNonNull(findEarlier(start, end));
        }
        addCourse(
            facts,
            "medicationStatement",
            status,
            status.equals("not-taken"),
            statement.getMedication(),
            statement.getDosage(),
            statement.getNote(),
            /* prescriber= */ null,
            start,
            end != null || status.equals("stopped") || status.equals("on-hold")
                ? end
                : findDosageEnd(statement, start),
            end != null
                ? end
                : Dosages.readCourse(statement.getDosage())
                    .findEnd(start)
                    .orElse(Course.addSupply(start, null)));
      }
    }
  }

  /** A duration that had passed when the statement was asserted as active is not the course's. */
  private static @Nullable String findDosageEnd(MedicationStatement statement, String start) {
    Course course = Dosages.readCourse(statement.getDosage());
    String end = course.findEnd(start).orElse(null);
    if (end == null
        || course.hasStatedEnd()
        || statement.getStatus() != MedicationStatement.MedicationStatementStatus.ACTIVE) {
      return end;
    }
    String assertedAt = findTime(statement.getDateAssertedElement());
    return assertedAt != null
            && Times.toInstant(assertedAt, null).isAfter(Times.toEndInstant(end, null))
        ? null
        : end;
  }

  static void translateDispense(MedicationDispense dispense, Translation translation) {
    var facts = new ResourceFacts(dispense, dispense.getSubject(), translation);
    String status = requireStatus(dispense.getStatusElement().getValueAsString());
    if (Set.of("cancelled", "declined", "stopped", "entered-in-error").contains(status)) {
      facts.addRetraction("");
      return;
    }
    boolean isPartial = Set.of("preparation", "in-progress", "on-hold").contains(status);
    if (isPartial && findTime(dispense.getWhenHandedOverElement()) == null) {
      facts.addVersionWithoutFact(status);
      return;
    }
    requirePositive(dispense.getQuantity());
    String filledAt =
        getTime(
            "whenHandedOver or whenPrepared",
            dispense.getWhenHandedOverElement(),
            dispense.getWhenPreparedElement());
    Integer daysSupply = Dosages.readDaysSupply(dispense.getDaysSupply());
    facts.addFact(
        startFact(
                facts,
                "medicationDispense",
                isPartial ? Stage.PROVISIONAL : Stage.CURRENT,
                dispense.getMedication(),
                dispense.getDosageInstruction(),
                dispense.getNote(),
                /* prescriber= */ null)
            .validFrom(filledAt)
            .daysSupply(
                daysSupply != null
                    ? daysSupply
                    : Dosages.readCourse(dispense.getDosageInstruction())
                        .findDaysSupply(filledAt)
                        .or(() ->
                            Dosages.findDaysSupply(
                                dispense.getQuantity(), dispense.getDosageInstruction()))
                        .orElse(null)));
  }

  static void requirePositive(Quantity amount) {
    if (amount.getValue() != null && amount.getValue().signum() <= 0) {
      throw new InvalidRecordException(
          "quantity is "
              + amount.getValue()
              + ", which may reverse all or part of a fill; send a reversal with status cancelled");
    }
  }

  /**
   * A course that ended at an unknown time is negated, or it would count as taken for ever.
   *
   * @param expectedEnd a later end rests only on the last update, which a migration may have set
   */
  private static void addCourse(
      ResourceFacts facts,
      String type,
      String status,
      boolean negated,
      @Nullable Type medication,
      List<Dosage> dosages,
      List<Annotation> notes,
      @Nullable String prescriber,
      String start,
      @Nullable String plannedEnd,
      String expectedEnd) {
    boolean interrupted = status.equals("stopped") || status.equals("on-hold");
    boolean ended = interrupted || status.equals("completed");
    String end = plannedEnd;
    if (interrupted || (ended && !type.equals("medicationOrder"))) {
      String updatedAt = facts.findEnd(start);
      // An interrupted order did not reach its planned end, but a statement reports its actual one.
      end =
          findEarlier(
              type.equals("medicationOrder") && updatedAt == null ? null : plannedEnd, updatedAt);
    }
    Stage stage =
        ended && !status.equals("on-hold")
            ? Stage.ENDED
            : ended || negated ? Stage.AMENDED : Stage.CURRENT;
    Observation.Builder fact =
        startFact(facts, type, stage, medication, dosages, notes, prescriber);
    // Without the qualifier, a negated statement says that the drug was not taken.
    if (!negated && (end == null ? ended && type.equals("medicationStatement") : interrupted)) {
      fact.qualifier(Qualifiers.STOPPED);
    }
    if (status.equals("completed") && !findLater(expectedEnd, end).equals(expectedEnd)) {
      fact.qualifier(Qualifiers.INFERRED_END);
    }
    if (dosages.size() > 1) {
      new Course(Dosages.readCourse(dosages).steps(), facts.getZone())
          .listGapQualifiers(start)
          .forEach(fact::qualifier);
    }
    facts.addFact(fact.validFrom(start).validTo(end).negated(negated || (ended && end == null)));
  }

  private static Observation.Builder startFact(
      ResourceFacts facts,
      String type,
      Stage stage,
      @Nullable Type medication,
      List<Dosage> dosages,
      List<Annotation> notes,
      @Nullable String prescriber) {
    List<Coding> drugs = listDrugs(medication, facts, new HashSet<>());
    Optional<Coding> mixture = drugs.getFirst().addIngredients(drugs);
    Observation.Builder fact = facts.startFact(type, stage, mixture.orElse(drugs.getFirst()), "");
    fact.directions(DosageTexts.formatDirections(dosages))
        .details(DetailTexts.formatNotes(notes))
        .prescriber(prescriber);
    if (mixture.isPresent()) {
      fact.qualifier(Qualifiers.MIXTURE);
    }
    boolean topical =
        !dosages.isEmpty() && dosages.stream().allMatch(dosage -> isTopical(dosage.getRoute()));
    return topical ? fact.qualifier(Qualifiers.TOPICAL) : fact;
  }

  /** Returns the code of a medication, if it has one, and then those of its active ingredients. */
  private static List<Coding> listDrugs(
      @Nullable Type item, ResourceFacts facts, Set<Medication> visited) {
    if (item instanceof Reference target && target.getResource() instanceof Substance substance) {
      return List.of(facts.getCoding(substance.getCode()));
    }
    if (!(item instanceof Reference reference
        && reference.getResource() instanceof Medication medication)) {
      return List.of(facts.getNamedCoding(item));
    }
    if (medication.getStatus() == Medication.MedicationStatus.ENTEREDINERROR) {
      throw new InvalidRecordException(
          "the Medication '" + reference.getReference() + "' was entered in error");
    }
    var drugs = new ArrayList<Coding>();
    if (!visited.add(medication)) {
      return drugs;
    }
    var ingredients =
        medication.getIngredient().stream()
            .filter(ingredient -> !Boolean.FALSE.equals(ingredient.getIsActiveElement().getValue()))
            .toList();
    if (medication.hasCode() || ingredients.isEmpty()) {
      drugs.add(facts.getNamedCoding(medication.getCode()));
    }
    boolean isProduct = !drugs.isEmpty() && drugs.getFirst().isStandardDrug();
    // A coded product includes its only ingredient, and those that its name has.
    boolean isIncluded = isProduct && ingredients.size() == 1;
    String name =
        isProduct ? Objects.toString(drugs.getFirst().display(), "").toLowerCase(Locale.ROOT) : "";
    for (var ingredient : ingredients) {
      if (!(isIncluded
          && ingredient.getItem() instanceof Reference other
          && other.getResource() == null)) {
        listDrugs(ingredient.getItem(), facts, visited).stream()
            .filter(drug ->
                drug.isStandardDrug()
                    || !(isIncluded
                        || (drug.display() != null
                            && name.contains(
                                drug.display().strip().toLowerCase(Locale.ROOT).split(" ", 2)[0]))))
            .forEach(drugs::add);
      }
    }
    return drugs;
  }

  private static boolean isTopical(CodeableConcept route) {
    return ResourceFacts.streamTexts(route).anyMatch(Qualifiers::isTopicalRoute);
  }
}
