package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Translates the visit of an ADT message. */
final class VisitSegments {
  private static final Map<String, String> ENCOUNTER_CLASSES =
      Map.of("I", "IMP", "E", "EMER", "O", "AMB", "R", "AMB", "P", "PRENC");

  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);
  private static final String UNKNOWN_CLASS = "U";
  private static final Pattern VISIT_EVENTS = Pattern.compile("A(0[1-46-8]|11|13)");

  /** A pre-admission and a pending admission. */
  private static final Set<String> PLAN_EVENTS = Set.of("A05", "A14");

  /** A move to another bed or to outpatient care, which only a patient who has arrived can make. */
  private static final Set<String> TRANSFER_EVENTS = Set.of("A02", "A07");

  private VisitSegments() {}

  /** A blank PV1-44, PV1-45 or PV1-36 means "unchanged". */
  static void translateVisit(Hl7Segment visit, MessageContext context) {
    String event = context.getEvent();
    if (PLAN_EVENTS.contains(event) && !getVisitId(context).isEmpty()) {
      addPlan(visit, context);
    }
    if (!VISIT_EVENTS.matcher(event).matches() || visit.getCode(2).equals("N")) {
      return; // The others describe the person, a plan or a move within a stay.
    }
    String visitId = getVisitId(context);
    boolean hasStart = event.equals("A01") || event.equals("A04") || !visit.getText(44).isEmpty();
    boolean deletesEnd = event.equals("A08") && visit.isNull(45);
    boolean changesEnd =
        event.equals("A03") || event.equals("A13") || !visit.getText(45).isEmpty() || deletesEnd;
    boolean isOutpatient = Set.of("O", "R", "P").contains(visit.getCode(2));
    // Such a message may change a visit, but is no evidence of one.
    boolean isMention =
        !event.equals("A11")
            && (hasStart
                ? event.equals("A08") && !changesEnd && startsAfterMessage(visit, context)
                : isOutpatient || !changesEnd);
    boolean statesNothing = visit.getText(2).isEmpty() && visit.getText(36).isEmpty();
    if (isMention
        ? visitId.isEmpty() || statesNothing
        : hasStart && isOutpatient && visitId.isEmpty() && !event.equals("A11")) {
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
    long revision = context.getEventRevision();
    boolean isAdmission = event.equals("A01") || event.equals("A04");
    boolean correctsClass = event.equals("A06") || (event.equals("A07") && isMention);
    String role = isAdmission ? "original" : correctsClass ? "correction" : "update";
    var instance = Observation.Instance.of(role, "", "");
    if (event.equals("A11")) {
      context.addEvent(
          Observation.builder(context.getPatientId(), recordId, revision)
              .status("retracted")
              .validFrom(visit.findTime(44).orElse(null))
              .namespace(namespace)
              .instance(instance),
          new Observation.Event("visit", "cancel", null, null, null));
      return;
    }
    String occurredAt = context.getSegment("EVN").findTime(6).orElse(recordedAt);
    Optional<String> admittedAt =
        visit.findTime(44).or(() -> Optional.of(occurredAt).filter(_ -> isAdmission));
    String dischargedAt =
        event.equals("A13")
            ? null
            : visit.findTime(45).orElse(event.equals("A03") ? occurredAt : null);
    String patientClass =
        isMention && visit.getText(2).isEmpty()
            ? UNKNOWN_CLASS
            : visit.requireText(2, "patient class").toUpperCase(Locale.ROOT);
    Coding coding =
        ENCOUNTER_CLASSES.containsKey(patientClass)
            ? Coding.of(Coding.ACT_CODE, ENCOUNTER_CLASSES.get(patientClass), null)
            : Coding.of("HL70004", patientClass, null);
    Observation.Builder fact =
        coding
            .startObservation("encounter", context.getPatientId(), recordId, revision)
            .namespace(namespace)
            .validFrom(admittedAt.orElse(Objects.requireNonNullElse(dischargedAt, occurredAt)))
            .inherits(admittedAt.isEmpty() ? "start" : null)
            .validTo(dischargedAt)
            .instance(instance);
    boolean reopens = event.equals("A13") || deletesEnd;
    Optional<String> disposition = reopens ? Optional.empty() : findDisposition(visit);
    disposition.ifPresent(fact::qualifier);
    boolean statesDisposition =
        disposition.isPresent() || !visit.getText(36).isEmpty() || visit.isNull(36);
    String action = reopens ? "reopen" : isAdmission ? "start" : isMention ? "mention" : "change";
    Boolean hasBegun =
        context.translation.chooseReading(
            (action.equals("change") && TRANSFER_EVENTS.contains(event)) ? Boolean.TRUE : null,
            Translation.Release.V0_5,
            null);
    context.addEvent(
        fact,
        new Observation.Event(
            "visit", action, null, null, !statesDisposition, null, null, hasBegun));
  }

  private static void addPlan(Hl7Segment visit, MessageContext context) {
    context.addEvent(
        Observation.builder(
                context.getPatientId(), "PV1/" + getVisitId(context), context.getEventRevision())
            .status("retracted")
            .validFrom(visit.findTime(44).orElse(null))
            .namespace(context.getNamespace(visit.getAuthority(19, 0))),
        new Observation.Event("visit", "plan", null, null, null));
  }

  /** Some senders state the expected time of an admission in PV1-44. */
  private static boolean startsAfterMessage(Hl7Segment visit, MessageContext context) {
    String sentAt = context.findSentTime().orElseGet(context::getRecordedTime);
    return visit
        .findTime(44)
        .filter(start ->
            Times.toInstant(start, visit.zone())
                .isAfter(Times.toEndInstant(sentAt, visit.zone()).plus(MAX_CLOCK_SKEW)))
        .isPresent();
  }

  /** PV1-36 is a code, or from version 2.7 on a coded value with an alternate code. */
  private static Optional<String> findDisposition(Hl7Segment visit) {
    return Stream.of(1, 4)
        .flatMap(first ->
            Qualifiers.findDisposition(
                visit.getText(36, first + 2),
                visit.getText(36, first),
                visit.getText(36, first + 1))
                .stream())
        .findFirst();
  }

  /** Returns the id of the current visit, or empty text. */
  static String getVisitId(MessageContext context) {
    String number = getVisitNumber(context);
    // An account number or an admit time is unique only within the patient.
    return number.isEmpty() || !context.getSegment("PV1").getText(19).isEmpty()
        ? number
        : context.getPatientId() + "/" + number;
  }

  /** Returns what identifies the current visit among those of its patient, or empty text. */
  static String getVisitNumber(MessageContext context) {
    Hl7Segment visit = context.getSegment("PV1");
    return MessageContext.getFirstNonEmpty(
        visit.getText(19), context.getSegment("PID").getText(18), visit.getText(44));
  }
}
