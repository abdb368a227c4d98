package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.fhir.ResourceFacts.findTime;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.getEnd;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.getEventTime;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.getTime;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.hasCode;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.requireStatus;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.Details;
import com.cireda.ledger.feeds.EncounterDiagnoses;
import com.cireda.ledger.feeds.Hemolysis;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.fhir.ResourceFacts.Stage;
import com.google.common.base.Strings;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.AllergyIntolerance;
import org.hl7.fhir.r4.model.Base;
import org.hl7.fhir.r4.model.CodeableConcept;
import org.hl7.fhir.r4.model.Condition;
import org.hl7.fhir.r4.model.DateTimeType;
import org.hl7.fhir.r4.model.DiagnosticReport;
import org.hl7.fhir.r4.model.Encounter;
import org.hl7.fhir.r4.model.IntegerType;
import org.hl7.fhir.r4.model.Observation.ObservationComponentComponent;
import org.hl7.fhir.r4.model.Procedure;
import org.hl7.fhir.r4.model.Quantity;
import org.hl7.fhir.r4.model.Reference;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Translates results, problems, encounters and procedures. */
final class ClinicalResources {
  /** The start of a problem that has no date, which FHIR allows. */
  private static final String UNKNOWN_START = "1900-01-01";

  private ClinicalResources() {}

  static void translateObservation(
      org.hl7.fhir.r4.model.Observation result, Translation translation) {
    var facts = new ResourceFacts(result, result.getSubject(), translation);
    String status = requireStatus(result.getStatusElement().getValueAsString());
    Stage stage =
        switch (status) {
          case "registered", "preliminary" -> Stage.PROVISIONAL;
          case "amended", "corrected" -> Stage.AMENDED;
          case "cancelled", "entered-in-error" -> Stage.RETRACTED;
          default -> Stage.CURRENT;
        };
    String type =
        result.getCategory().stream().anyMatch(category -> hasCode(category, "vital-signs"))
            ? "vital"
            : "lab";
    boolean isOfAnotherPerson = stage != Stage.RETRACTED && hasOtherPersonAsFocus(result, facts);
    if (stage == Stage.AMENDED || stage == Stage.RETRACTED || mayDropComponents(result, facts)) {
      facts.addPrefixRetraction(facts.recordId + "#", facts.getRevision(stage));
    }
    if (isOfAnotherPerson) {
      facts.addVersionWithoutFact("of another person");
      return;
    }
    // Index 0 is the resource itself, and the others are its components.
    for (int index = 0; index <= result.getComponent().size(); index++) {
      String suffix = index == 0 ? "" : "#" + index;
      if (stage == Stage.RETRACTED) {
        facts.addRetraction(suffix);
        continue;
      }
      ObservationComponentComponent part =
          index == 0 ? convertToComponent(result) : result.getComponent().get(index - 1);
      Observation.Builder fact =
          facts
              .startFact(type, stage, facts.getNamedCoding(part.getCode()), suffix)
              .details(DetailTexts.formatResult(result, part))
              .validFrom(
                  getTime(
                      "effective[x] or issued",
                      getEventTime(result.getEffective()),
                      result.getIssuedElement()));
      facts.setEarlierStart(result.getEffective(), result.getIssuedElement());
      setValue(fact, part.getValue(), facts);
      if (index > 0) {
        fact.groupPrefix(facts.recordId + "#");
      }
      if (status.equals("registered")) {
        fact.qualifier(Qualifiers.PENDING);
      }
      if (Hemolysis.isReported(DetailTexts.listNotes(result.getNote()))) {
        fact.qualifier(Qualifiers.HEMOLYZED);
      }
      facts.addFact(fact);
    }
  }

  /** States that the test of {@code report} has a result, which the ledger cannot read. */
  static void translateDocumentReport(DiagnosticReport report, Translation translation) {
    var facts = new ResourceFacts(report, report.getSubject(), translation);
    String status = requireStatus(report.getStatusElement().getValueAsString());
    if (References.WITHDRAWN_STATUSES.contains(status)) {
      facts.addRetraction("");
      return;
    }
    Stage stage =
        switch (status) {
          case "registered", "partial", "preliminary" -> Stage.PROVISIONAL;
          case "amended", "corrected", "appended" -> Stage.AMENDED;
          default -> Stage.CURRENT;
        };
    facts.addFact(
        facts
            .startFact("lab", stage, facts.getNamedCoding(report.getCode()), "")
            .value(Details.DOCUMENT_VALUE, null)
            .details(Details.joinParts(Stream.ofNullable(report.getConclusion()), List.of()))
            .validFrom(
                getTime(
                    "effective[x] or issued",
                    getEventTime(report.getEffective()),
                    report.getIssuedElement())));
  }

  /**
   * A prefix retraction counts towards a chart's limit, so a single value gets one only if its
   * versionId shows an earlier version.
   */
  private static boolean mayDropComponents(
      org.hl7.fhir.r4.model.Observation result, ResourceFacts facts) {
    return result.hasComponent()
        ? facts.mayHaveEarlierVersion()
        : facts.mayOutrankEarlierVersion()
            && (!result.hasValue() || ResourceFacts.readCounter(result) > 1);
  }

  /** A focus may also be the patient's own device, condition or body structure. */
  private static boolean hasOtherPersonAsFocus(
      org.hl7.fhir.r4.model.Observation result, ResourceFacts facts) {
    for (Reference focus : result.getFocus()) {
      String type =
          focus.getResource() != null
              ? focus.getResource().fhirType()
              : Objects.toString(
                  focus.getType(),
                  Strings.nullToEmpty(focus.getReferenceElement().getResourceType()));
      if (Set.of("RelatedPerson", "FamilyMemberHistory", "Practitioner", "Group").contains(type)) {
        if (result.getFocus().stream()
            .anyMatch(other -> ("Patient/" + facts.patientId).equals(other.getReference()))) {
          throw new InvalidRecordException(
              "focus has both the subject and another person; if the result is the subject's, replay it without focus");
        }
        return true;
      }
      if (type.equals("Patient")
          ? !("Patient/" + facts.patientId).equals(focus.getReference())
          : type.isEmpty() && !focus.hasReference()) {
        throw new InvalidRecordException(
            "focus '%s' may be another person than the subject; if the result is the subject's, replay it without focus"
                .formatted(Objects.toString(focus.getReference(), focus.getDisplay())));
      }
    }
    return false;
  }

  private static ObservationComponentComponent convertToComponent(
      org.hl7.fhir.r4.model.Observation result) {
    return new ObservationComponentComponent(result.getCode())
        .setValue(result.getValue())
        .setDataAbsentReason(result.getDataAbsentReason())
        .setInterpretation(result.getInterpretation())
        .setReferenceRange(result.getReferenceRange());
  }

  private static void setValue(
      Observation.Builder fact, @Nullable Type value, ResourceFacts facts) {
    switch (value) {
      case null -> {}
      case Quantity quantity ->
          fact.value(quantity.getValue(), ValueTexts.findUnit(quantity))
              .comparator(quantity.getComparatorElement().getValueAsString());
      case IntegerType integer -> fact.value(integer.getValue(), null);
      case CodeableConcept concept -> {
        Coding coding = facts.getNamedCoding(concept);
        fact.value(Objects.requireNonNullElse(coding.display(), coding.code()), null);
      }
      case Type primitive when primitive.isPrimitive() ->
          fact.value(primitive.primitiveValue(), null);
      default -> fact.value(Strings.emptyToNull(ValueTexts.formatValue(value)), null);
    }
  }

  static void translateCondition(Condition condition, Translation translation) {
    Type abatement = hasValue(condition.getAbatement()) ? condition.getAbatement() : null;
    var facts = new ResourceFacts(condition, condition.getSubject(), translation);
    // Releases up to 0.4.0 ended a condition at any abatement, and ranked its version so.
    Stage currentStage = abatement == null ? Stage.CURRENT : Stage.AMENDED;
    // A dated abatement ends an active condition, but may be that of the episode before a relapse.
    if (abatement != null
        && !hasCode(condition.getVerificationStatus(), "entered-in-error", "refuted")
        && (hasCode(condition.getClinicalStatus(), "recurrence", "relapse")
            || (hasCode(condition.getClinicalStatus(), "active")
                && findTime(getEnd(abatement), abatement) == null))) {
      translation.addError(
          "abatement[x] contradicts clinicalStatus, so the condition is loaded as current");
      abatement = null;
    }
    List<String> qualifiers =
        Stream.of("unconfirmed", "provisional", "differential")
            .filter(status -> hasCode(condition.getVerificationStatus(), status))
            .collect(Collectors.toCollection(ArrayList::new));
    String oldOnset = null;
    if (translation.chooseReading(
        abatement == null && isCurrentEncounterDiagnosis(condition),
        Translation.Release.V0_5,
        false)) {
      qualifiers.add(Qualifiers.ENCOUNTER_DIAGNOSIS);
      if (hasCode(condition.getClinicalStatus(), "active", "recurrence", "relapse")) {
        qualifiers.add(Qualifiers.ACTIVE);
      }
      String onset = findTime(getEventTime(condition.getOnset()));
      String recordedAt = findTime(condition.getRecordedDateElement());
      if (onset != null && recordedAt != null && EncounterDiagnoses.isOldOnset(onset, recordedAt)) {
        oldOnset = onset;
      }
    }
    translateProblem(
        facts,
        "condition",
        currentStage,
        condition.getCode(),
        List.of(),
        oldOnset == null ? null : "Onset: " + oldOnset,
        qualifiers,
        condition.getVerificationStatus(),
        condition.getClinicalStatus(),
        abatement,
        oldOnset == null ? condition.getOnset() : null,
        condition.getRecordedDateElement(),
        condition.getMeta().getLastUpdatedElement());
  }

  /** An undated one cannot count from its encounter. */
  private static boolean isCurrentEncounterDiagnosis(Condition condition) {
    List<CodeableConcept> categories = condition.getCategory();
    return categories.stream().anyMatch(category -> hasCode(category, "encounter-diagnosis"))
        && categories.stream().noneMatch(category -> hasCode(category, "problem-list-item"))
        && !hasCode(condition.getClinicalStatus(), "inactive", "remission", "resolved")
        && !hasCode(condition.getVerificationStatus(), "entered-in-error", "refuted")
        && findTime(getEventTime(condition.getOnset()), condition.getRecordedDateElement()) != null;
  }

  /** An element with only an extension, such as a reason for its absence, has no value. */
  private static boolean hasValue(@Nullable Base element) {
    return element != null
        && (element.primitiveValue() != null
            || element.children().stream()
                .filter(property -> !Set.of("id", "extension").contains(property.getName()))
                .flatMap(property -> property.getValues().stream())
                .anyMatch(ClinicalResources::hasValue));
  }

  static void translateAllergy(AllergyIntolerance allergy, Translation translation) {
    CodeableConcept allergen = allergy.getCode().copy();
    for (var reaction : allergy.getReaction()) {
      reaction.getSubstance().getCoding().forEach(allergen::addCoding);
      if (allergen.isEmpty()) {
        allergen.setText(reaction.getSubstance().getText());
      }
    }
    var facts = new ResourceFacts(allergy, allergy.getPatient(), translation);
    var qualifiers = new ArrayList<String>();
    // The substance of one reaction may be another than the one that the text names.
    if (!allergy.getCode().hasCoding()
        && allergy.getCode().getText() != null
        && allergen.hasCoding()
        && allergen.getCoding().stream()
            .noneMatch(
                coding -> allergy.getCode().getText().equalsIgnoreCase(coding.getDisplay()))) {
      allergen.addCoding().setCode(facts.getCoding(allergy.getCode()).code());
      qualifiers.add(Qualifiers.MIXTURE);
    }
    boolean nonDrug =
        allergy.hasCategory()
            && allergy.getCategory().stream()
                .allMatch(category ->
                    "food".equals(category.getCode()) || "environment".equals(category.getCode()));
    if (nonDrug) {
      qualifiers.add(Qualifiers.NON_DRUG);
    }
    translateProblem(
        facts,
        "allergy",
        Stage.CURRENT,
        allergen,
        allergy.getReaction().stream()
            .flatMap(reaction -> Stream.ofNullable(reaction.getSubstance().getText()))
            .toList(),
        DetailTexts.formatAllergy(allergy),
        qualifiers,
        allergy.getVerificationStatus(),
        allergy.getClinicalStatus(),
        null,
        allergy.getOnset(),
        allergy.getRecordedDateElement(),
        allergy.getMeta().getLastUpdatedElement());
  }

  private static void translateProblem(
      ResourceFacts facts,
      String type,
      Stage currentStage,
      CodeableConcept code,
      List<String> substanceTexts,
      @Nullable String details,
      List<String> qualifiers,
      CodeableConcept verification,
      CodeableConcept clinicalStatus,
      @Nullable Type abatement,
      @Nullable Type onset,
      Type recordedAt,
      Type updatedAt) {
    if (hasCode(verification, "entered-in-error")) {
      facts.addRetraction("");
      return;
    }
    checkStatus(
        "verificationStatus",
        verification,
        "unconfirmed",
        "provisional",
        "differential",
        "confirmed",
        "refuted");
    checkStatus(
        "clinicalStatus",
        clinicalStatus,
        "active",
        "recurrence",
        "relapse",
        "inactive",
        "remission",
        "resolved");
    boolean ended =
        abatement != null || hasCode(clinicalStatus, "inactive", "remission", "resolved");
    boolean refuted = hasCode(verification, "refuted");
    String start =
        Objects.requireNonNullElse(
            findTime(getEventTime(onset), recordedAt, updatedAt), UNKNOWN_START);
    facts.setEarlierStart(onset, recordedAt, updatedAt, new DateTimeType(UNKNOWN_START));
    Coding coding = facts.getNamedCoding(code);
    for (String text : substanceTexts) {
      coding = coding.addText(text);
    }
    Observation.Builder fact =
        facts
            .startFact(
                type, refuted ? Stage.ENDED : ended ? Stage.AMENDED : currentStage, coding, "")
            .validFrom(start)
            .details(details)
            .negated(refuted);
    qualifiers.forEach(fact::qualifier);
    if (ended && !refuted) {
      String end = facts.findEnd(start, getEnd(abatement), abatement);
      if (type.equals("condition")
          && end != null
          && findTime(getEnd(abatement), abatement) == null) {
        fact.qualifier(Qualifiers.UNKNOWN_END);
      }
      // It was true once and is not now; with no end on record, only its start is asserted.
      fact.validTo(
          end != null
              ? end
              : Times.isPartialDate(start)
                  ? start
                  : Instant.parse(start).plusSeconds(1).toString());
    }
    facts.addFact(fact);
  }

  /**
   * HAPI does not check the required binding of a concept, and an unknown status may end the
   * problem.
   */
  private static void checkStatus(String element, CodeableConcept status, String... codes) {
    if (!status.isEmpty() && !hasCode(status, codes)) {
      throw new InvalidRecordException(
          element + " has none of the codes " + String.join(", ", codes));
    }
  }

  static void translateEncounter(Encounter encounter, Translation translation) {
    var facts = new ResourceFacts(encounter, encounter.getSubject(), translation);
    String status = requireStatus(encounter.getStatusElement().getValueAsString());
    switch (status) {
      case "cancelled", "entered-in-error" -> facts.addRetraction("");
      case "planned" -> facts.addVersionWithoutFact(status);
      default -> {
        // A stay that is reclassified as observation was no inpatient stay.
        if (!isInpatient(encounter.getClass_())
            && !"OBSENC".equals(encounter.getClass_().getCode())
            && encounter.getClassHistory().stream()
                .anyMatch(earlier -> isInpatient(earlier.getClass_()))) {
          translation.addError(
              "the inpatient stay in classHistory is not read; send it as an Encounter of its own");
        }
        facts.addFact(
            addDisposition(
                    facts.startFact(
                        "encounter",
                        status.equals("finished") ? Stage.CURRENT : Stage.PROVISIONAL,
                        new CodeableConcept(encounter.getClass_())
                            .setText(encounter.getTypeFirstRep().getText())),
                    encounter.getHospitalization().getDischargeDisposition())
                .validFrom(getTime("period.start", encounter.getPeriod()))
                .validTo(findEncounterEnd(encounter, translation)));
      }
    }
  }

  private static boolean isInpatient(org.hl7.fhir.r4.model.Coding encounterClass) {
    return hasCode(new CodeableConcept(encounterClass), "IMP", "ACUTE", "NONAC", "inpatient");
  }

  static Observation.Builder addDisposition(Observation.Builder stay, @Nullable Type disposition) {
    if (disposition instanceof CodeableConcept concept) {
      String text = Strings.nullToEmpty(concept.getText());
      concept.getCoding().stream()
          .flatMap(coding ->
              Qualifiers.findDisposition(
                  Strings.nullToEmpty(coding.getSystem()),
                  Strings.nullToEmpty(coding.getCode()),
                  Objects.requireNonNullElse(coding.getDisplay(), text))
                  .stream())
          .findFirst()
          .or(() -> Qualifiers.findDisposition(text))
          .ifPresent(stay::qualifier);
    }
    return stay;
  }

  private static @Nullable String findEncounterEnd(Encounter encounter, Translation translation) {
    String end = findTime(getEnd(encounter.getPeriod()));
    if (end != null
        || encounter.getStatus() != Encounter.EncounterStatus.FINISHED
        || !isInpatient(encounter.getClass_())) {
      return end;
    }
    Duration length = Dosages.readDuration(encounter.getLength(), "length");
    if (length == null) {
      translation.addError("the stay is finished, but has neither period.end nor length");
      return null;
    }
    return Times.toInstant(getTime("period.start", encounter.getPeriod()), null)
        .plus(length)
        .toString();
  }

  static void translateProcedure(Procedure procedure, Translation translation) {
    var facts = new ResourceFacts(procedure, procedure.getSubject(), translation);
    String status = requireStatus(procedure.getStatusElement().getValueAsString());
    switch (status) {
      case "entered-in-error" -> facts.addRetraction("");
      case "preparation" -> facts.addVersionWithoutFact(status);
      case "unknown" ->
          throw new InvalidRecordException(
              "status unknown does not say whether the procedure was performed");
      default -> {
        // An interrupted procedure must not close a care gap, unlike days of care that then ended.
        boolean isInterrupted = status.equals("stopped") || status.equals("on-hold");
        boolean notDone =
            status.equals("not-done") || (isInterrupted && !spansDays(procedure.getPerformed()));
        Observation.Builder fact =
            facts
                .startFact(
                    "procedure",
                    status.equals("not-done") || status.equals("stopped")
                        ? Stage.AMENDED
                        : Stage.CURRENT,
                    procedure.getCode())
                .negated(notDone)
                .validFrom(
                    getTime(
                        "performed[x]",
                        status.equals("completed")
                            ? getEventTime(procedure.getPerformed())
                            : procedure.getPerformed(),
                        notDone ? procedure.getMeta().getLastUpdatedElement() : null));
        // Care such as hospice counts until its end.
        if (spansDays(procedure.getPerformed())) {
          fact.validTo(findTime(getEnd(procedure.getPerformed())));
        } else if (status.equals("in-progress")
            && findTime(getEnd(procedure.getPerformed())) == null) {
          fact.qualifier(Qualifiers.ONGOING);
        }
        facts.addFact(fact);
      }
    }
  }

  private static boolean spansDays(@Nullable Type period) {
    String start = findTime(period);
    String end = findTime(getEnd(period));
    return start != null
        && end != null
        && Duration.between(Times.toInstant(start, null), Times.toInstant(end, null)).toDays() > 1;
  }
}
