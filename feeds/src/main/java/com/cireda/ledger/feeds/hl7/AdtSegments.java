package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Translates the visit, allergies, diagnoses and procedures of an ADT message. */
final class AdtSegments {
  private static final Map<String, String> ENCOUNTER_CLASSES =
      Map.of("I", "IMP", "E", "EMER", "O", "AMB", "R", "AMB", "P", "PRENC");

  private static final Pattern VISIT_EVENTS = Pattern.compile("A(0[1-46-8]|11|13)");

  /** SNOMED CT's codes for no known allergy and no known drug allergy, and their usual names. */
  private static final Pattern NO_KNOWN_ALLERGY =
      Pattern.compile("(?i)716186003|409137002|160244002|NKD?A|no known (drug )?allerg(y|ies)");

  /** Table 0206. With S or without a code, the segment is part of a whole list. */
  private static final Set<String> ACTIONS = Set.of("", "A", "D", "S", "U", "X");

  private static final Observation.Instance VISIT_INSTANCE =
      Observation.Instance.of("update", "", "");

  private AdtSegments() {}

  static void translateSegment(Hl7Segment segment, MessageContext context) {
    Hl7Segment visit = context.getSegment("PV1");
    Hl7Segment patient = context.getSegment("PID");
    switch (segment.name()) {
      case "PV1" -> translateVisit(segment, context);
      case "AL1" -> translateListItem(segment, context, "allergy", _ -> "", 6, "");
      case "DG1" ->
          translateListItem(
              segment,
              context,
              "condition",
              patientId -> getVisitId(visit, patient, patientId),
              5,
              segment.getCode(21));
      case "PR1" ->
          translateListItem(
              segment, context, "procedure", _ -> segment.getText(5), 5, segment.getCode(20));
      case "IAM" ->
          translateListItem(
              segment,
              context,
              "allergy",
              _ -> "",
              11,
              segment.getCode(17).equals("E")
                  ? "D"
                  : MessageContext.getFirstNonEmpty(segment.getCode(6), "A"));
      default -> throw new IllegalArgumentException("not an ADT segment: " + segment.name());
    }
  }

  /** A blank PV1-45 means "unchanged", so a message without it ranks below every discharge. */
  private static void translateVisit(Hl7Segment visit, MessageContext context) {
    String event = context.getEvent();
    if (!VISIT_EVENTS.matcher(event).matches() || visit.getCode(2).equals("N")) {
      return; // The others describe the person, a plan or a move within a stay.
    }
    String visitId = getVisitId(visit, context.getSegment("PID"), context.getPatientId());
    boolean hasStart = event.equals("A01") || event.equals("A04") || !visit.getText(44).isEmpty();
    boolean deletesEnd = event.equals("A08") && visit.isNull(45);
    boolean changesEnd =
        event.equals("A03") || event.equals("A13") || !visit.getText(45).isEmpty() || deletesEnd;
    boolean isOutpatient = Set.of("O", "R", "P").contains(visit.getCode(2));
    if (!event.equals("A11")
        && (hasStart ? isOutpatient && visitId.isEmpty() : isOutpatient || !changesEnd)) {
      context.translation.addUnsupported("PV1 that neither starts nor ends a stay");
      return;
    }
    if (visitId.isEmpty()) {
      throw new InvalidRecordException(
          "PV1-19, PID-18 and PV1-44 are blank, so the visit cannot be identified");
    }
    String recordId = "PV1/" + visitId;
    Observation.Namespace namespace = context.getNamespace(visit.getAuthority(19, 0));
    String recordedAt = context.getRecordedTime();
    if (event.equals("A11")) {
      long revision = context.toRevision(1, recordedAt, 3);
      context.addFact(
          Observation.builder(context.getPatientId(), recordId, revision)
              .status("retracted")
              .namespace(namespace)
              .clock(context.createRecordedClock())
              .instance(VISIT_INSTANCE),
          revision,
          false);
      return;
    }
    String occurredAt = context.getSegment("EVN").findTime(6).orElse(recordedAt);
    String admittedAt =
        visit
            .findTime(44)
            .or(() ->
                Optional.of(occurredAt).filter(_ -> event.equals("A01") || event.equals("A04")))
            .orElseThrow(() -> new InvalidRecordException("PV1-44 (admit time) is blank"));
    String dischargedAt =
        event.equals("A13")
            ? null
            : visit.findTime(45).orElse(event.equals("A03") ? occurredAt : null);
    int rank =
        switch (event) {
          case "A01", "A04" -> 0;
          case "A08" -> deletesEnd ? 0 : 2;
          case "A13" -> 3;
          default -> 1;
        };
    long revision =
        context.toRevision(
            dischargedAt != null || event.equals("A13") || deletesEnd ? 1 : 0, recordedAt, rank);
    String patientClass = visit.requireText(2, "patient class").toUpperCase(Locale.ROOT);
    Coding coding =
        ENCOUNTER_CLASSES.containsKey(patientClass)
            ? Coding.of(Coding.ACT_CODE, ENCOUNTER_CLASSES.get(patientClass), null)
            : Coding.of("HL70004", patientClass, null);
    // A deleted discharge outranks earlier ones, but not the later messages about the open visit.
    var order =
        new Observation.Order(
            0,
            deletesEnd ? MessageContext.TIER : 0,
            null,
            null,
            context.findSentTime().orElse(null),
            recordedAt);
    context.addOrderedFact(
        coding
            .startObservation("encounter", context.getPatientId(), recordId, revision)
            .namespace(namespace)
            .clock(context.createRecordedClock())
            .validFrom(admittedAt)
            .validTo(dischargedAt)
            .instance(
                event.equals("A01") || event.equals("A04")
                    ? Observation.Instance.of("original", "", "")
                    : VISIT_INSTANCE),
        order);
  }

  /**
   * Every ADT message repeats these lists. Without an action code the earliest report has the
   * highest revision, so that a repeat does not change the evidence of a recommendation.
   */
  private static void translateListItem(
      Hl7Segment segment,
      MessageContext context,
      String type,
      UnaryOperator<String> scopeOfPatient,
      int timeField,
      String action) {
    if (!ACTIONS.contains(action)) {
      throw new InvalidRecordException(
          segment.name() + " has the action code '" + action + "'; expected A, D, S, U or X");
    }
    boolean isAllergy = type.equals("allergy");
    Coding coding =
        isAllergy
            ? segment.getCoding(3)
            : segment.getCoding(3, segment.getText(2), segment.getText(4));
    String idCode =
        context.translation.chooseReading(coding.code(), segment.getFormerCode(3, coding.code()));
    UnaryOperator<String> prefixFormatter = patientId -> type + "/" + patientId + "/";
    String listPrefix = prefixFormatter.apply(context.getPatientId());
    UnaryOperator<String> recordIdFormatter =
        patientId -> String.join("/", type, patientId, scopeOfPatient.apply(patientId), idCode);
    String recordId = recordIdFormatter.apply(context.getPatientId());
    String recordedAt = context.getRecordedTime();
    Observation.Clock clock = context.createRecordedClock().withPrefix(listPrefix);
    boolean inactive = segment.name().equals("IAM") && segment.getCode(17).equals("I");
    if (action.equals("D") || inactive) {
      context.translation.addInstruction(
          new Instruction.MergedIdRetraction(
              context.getPatientId(),
              recordIdFormatter,
              prefixFormatter,
              context.toRevision(1, recordedAt, 1),
              clock));
    }
    Observation.Instance instance = createInstance(segment, context, type, coding, action);
    if (segment.name().equals("IAM") && Set.of("", "S").contains(segment.getCode(6))) {
      // A snapshot may list an ended entry beside the active one of its allergen, in any order.
      Predicate<Observation> isSameItem =
          earlier ->
              earlier.recordId().equals(recordId)
                  && mayBeSameItem(Objects.requireNonNull(earlier.instance()), instance);
      Predicate<Observation> isEnded =
          earlier -> earlier.status() != null || earlier.validTo() != null;
      if (!inactive && !action.equals("D")) {
        context.activeAllergyIds.add(recordId);
        context.translation.getObservations().removeIf(isSameItem.and(isEnded));
      } else if (context.activeAllergyIds.contains(recordId)
          && context.translation.getObservations().stream()
              .anyMatch(isSameItem.and(isEnded.negate()))) {
        return;
      }
    }
    if (action.equals("D")) {
      long revision = context.toRevision(1, recordedAt, 1);
      context.addFact(
          Observation.builder(context.getPatientId(), recordId, revision)
              .status("retracted")
              .clock(clock)
              .instance(instance),
          revision,
          false);
      return;
    }
    if (isAllergy
        && !inactive
        && context.getSegment("MSH").getCode(9).equals("ADT")
        && Stream.of(segment.getText(3), segment.getText(3, 2))
            .anyMatch(NO_KNOWN_ALLERGY.asMatchPredicate())) {
      translateNoKnownAllergy(segment, listPrefix, context);
      return;
    }
    boolean isListed = action.isEmpty() || (action.equals("S") && !inactive);
    boolean followsDeletion =
        action.equals("A")
            && context.hasHigherRevision(recordId, context.toRevision(1, recordedAt, 0));
    long revision =
        isListed
            ? MessageContext.TIER - 1 - context.toSecond(recordedAt)
            : context.toRevision(1, recordedAt, followsDeletion ? 2 : 0);
    Observation.Builder fact =
        coding
            .startObservation(type, context.getPatientId(), recordId, revision)
            .validFrom(segment.findTime(timeField).orElse(recordedAt))
            .validTo(inactive ? recordedAt : null);
    if (isListed) {
      fact.restatementRevision(context.toRevision(1, recordedAt, 1))
          .inherits(segment.findTime(timeField).isEmpty() ? "start" : null);
    }
    if (isAllergy) {
      fact.groupPrefix(listPrefix);
      boolean nonDrug = Set.of("FA", "EA", "AA", "PA", "LA").contains(segment.getCode(2));
      if (nonDrug) {
        fact.qualifier(Qualifiers.NON_DRUG);
      }
    } else if (type.equals("condition")
        && !scopeOfPatient.apply(context.getPatientId()).isEmpty()) {
      fact.groupPrefix(listPrefix + scopeOfPatient.apply(context.getPatientId()) + "/");
    }
    context.addFact(fact.clock(clock).instance(instance), revision, false);
  }

  private static boolean mayBeSameItem(Observation.Instance first, Observation.Instance second) {
    return (first.id() != null && second.id() != null)
        ? first.id().equals(second.id())
        : Objects.equals(first.label(), second.label());
  }

  /**
   * Only AL1 segments are a whole list, and a statement about other allergens says nothing of
   * drugs.
   */
  private static void translateNoKnownAllergy(
      Hl7Segment segment, String listPrefix, MessageContext context) {
    if (segment.name().equals("AL1")
        && Set.of("", "DA", "DRUG").contains(segment.getCode(2))
        && !segment.getText(3, 2).matches("(?i).*(food|environment|latex).*")) {
      long revision = context.toRevision(1, context.getRecordedTime(), 0);
      context.translation.addObservation(
          Observation.builder(context.getPatientId(), listPrefix, revision)
              .status("retracted")
              .prefix()
              .clock(context.createRecordedClock())
              .build());
    } else {
      context.translation.addUnsupported("no known allergy that does not replace the list");
    }
  }

  /**
   * An item has its own identifier in IAM-7, DG1-20 or PR1-19. A local allergen code may be a
   * placeholder for its text.
   */
  private static Observation.Instance createInstance(
      Hl7Segment segment, MessageContext context, String type, Coding coding, String action) {
    String itemId =
        switch (segment.name()) {
          case "IAM" -> segment.getText(7);
          case "DG1" -> segment.getText(20);
          case "PR1" -> segment.getText(19);
          default -> "";
        };
    boolean isAllergy = type.equals("allergy");
    String patientId = context.getPatientId();
    String scope =
        isAllergy
            ? Optional.ofNullable(context.getNamespace(segment.getNamespace(7)))
                .map(Observation.Namespace::name)
                .orElse("")
            : getVisitId(context.getSegment("PV1"), context.getSegment("PID"), patientId);
    return Observation.Instance.of(
        switch (action) {
          case "U", "D" -> "update";
          case "A" -> "original";
          // An item of a list may repeat one that was added before.
          default -> "provisional";
        },
        itemId.isEmpty() ? "" : String.join("/", type, patientId, scope, itemId),
        isAllergy && coding.isLocal() ? Objects.toString(coding.display(), "") : "");
  }

  private static String getVisitId(Hl7Segment visit, Hl7Segment patient, String patientId) {
    // An account number or an admit time is unique only within the patient.
    String fallback = MessageContext.getFirstNonEmpty(patient.getText(18), visit.getText(44));
    return MessageContext.getFirstNonEmpty(
        visit.getText(19), fallback.isEmpty() ? "" : patientId + "/" + fallback);
  }
}
