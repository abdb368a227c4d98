package com.cireda.ledger.cli.records;

import com.cireda.ledger.cli.records.Event.Action;
import com.cireda.ledger.cli.records.RecordModel.State;

/** Formats a record's state as one line of FHIR NDJSON. */
final class FhirInputs {
  private static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  private static final String CODE_SYSTEMS = "http://terminology.hl7.org/CodeSystem/";
  private static final String SUBJECT = "'subject':{'reference':'Patient/$patient'}";

  private FhirInputs() {}

  static String formatVisit(State state) {
    return formatResource(
        "Encounter",
        state,
        SUBJECT,
        "'status':'%s'".formatted(selectStatus(state, "in-progress", "finished")),
        "'class':{'system':'%sv3-ActCode','code':'%s'}"
            .formatted(CODE_SYSTEMS, RecordKind.getVisitClass(state)),
        "'period':{'start':'%s'%s}".formatted(state.start(), formatEnd(state, "end")));
  }

  static String formatAllergy(State state) {
    String clinicalStatus =
        formatConcept(
            "clinicalStatus",
            CODE_SYSTEMS + "allergyintolerance-clinical",
            selectStatus(state, "active", "resolved"));
    String verificationStatus =
        formatConcept(
            "verificationStatus",
            CODE_SYSTEMS + "allergyintolerance-verification",
            "entered-in-error");
    return formatResource(
        "AllergyIntolerance",
        state,
        "'patient':{'reference':'Patient/$patient'}",
        state.action() == Action.WITHDRAW ? verificationStatus : clinicalStatus,
        formatConcept("code", RXNORM, RecordKind.PENICILLIN),
        "'onsetDateTime':'%s'".formatted(state.start()));
  }

  static String formatOrder(State state) {
    return formatResource(
        "MedicationRequest",
        state,
        SUBJECT,
        "'intent':'order','status':'%s'".formatted(selectStatus(state, "active", "on-hold")),
        formatConcept("medicationCodeableConcept", RXNORM, RecordKind.getDrug(state)),
        "'authoredOn':'%s'".formatted(state.start()));
  }

  static String formatResult(State state) {
    String status = state.action() == Action.CHANGE ? "corrected" : "final";
    return formatResource(
        "Observation",
        state,
        SUBJECT,
        "'status':'%s'".formatted(selectStatus(state, status, status)),
        formatConcept("code", "http://loinc.org", RecordKind.EGFR),
        "'effectiveDateTime':'%s'".formatted(state.start()),
        "'valueQuantity':{'value':%d,'unit':'mL/min'}".formatted(RecordKind.getValue(state)));
  }

  static String formatUndatedOrder(String status, String drug) {
    return formatLine(
        "'resourceType':'MedicationRequest','id':'n$patient'",
        SUBJECT,
        "'intent':'order','status':'%s','authoredOn':'2026-03-01'".formatted(status),
        "'medicationCodeableConcept':{'text':'%s'}".formatted(drug));
  }

  /** Formats a claim whose service has the code {@code cNUMBER}. {@code related} may be empty. */
  static String formatClaim(int number, int minute, String status, String outcome, String related) {
    return formatLine(
        "'resourceType':'ExplanationOfBenefit','id':'e%d$patient'".formatted(number),
        "'meta':{'lastUpdated':'2026-03-02T10:%02d:00Z'}".formatted(minute),
        "'identifier':[%s]".formatted(formatClaimNumber(number)),
        "'claim':{'reference':'Claim/c%d$patient'}".formatted(number),
        "'patient':{'reference':'Patient/$patient'},'type':{'coding':[{'code':'professional'}]}",
        "'status':'%s','outcome':'%s'%s".formatted(status, outcome, related),
        "'billablePeriod':{'start':'2026-03-01'}",
        "'item':[{'productOrService':{'text':'c%d'}}]".formatted(number));
  }

  /** {@code style} selects one of the four ways to name the claim {@code number}. */
  static String formatRelated(String relationship, int number, int style) {
    String target =
        switch (style) {
          case 0 -> "'claim':{'reference':'ExplanationOfBenefit/e%d$patient'}".formatted(number);
          case 1 -> "'claim':{'reference':'Claim/c%d$patient'}".formatted(number);
          case 2 -> "'claim':{'identifier':%s}".formatted(formatClaimNumber(number));
          default -> "'reference':" + formatClaimNumber(number);
        };
    return ",'related':[{'relationship':{'coding':[{'code':'%s'}]},%s}]"
        .formatted(relationship, target);
  }

  private static String formatClaimNumber(int number) {
    return "{'system':'urn:claims','value':'%d$patient'}".formatted(number);
  }

  static String formatMerge(String retiredId, String survivorId) {
    return formatLine(
        "'resourceType':'Patient','id':'%s'".formatted(retiredId),
        "'link':[{'type':'replaced-by','other':{'reference':'Patient/%s'}}]".formatted(survivorId));
  }

  private static String selectStatus(State state, String activeStatus, String endedStatus) {
    if (state.action() == Action.WITHDRAW) {
      return "entered-in-error";
    }
    return state.end().isPresent() ? endedStatus : activeStatus;
  }

  private static String formatEnd(State state, String name) {
    return state.end().map(end -> ",'%s':'%s'".formatted(name, end)).orElse("");
  }

  private static String formatConcept(String name, String system, String code) {
    return "'%s':{'coding':[{'system':'%s','code':'%s'}]}".formatted(name, system, code);
  }

  private static String formatResource(String type, State state, String... elements) {
    return formatLine(
        "'resourceType':'%s','id':'$number','meta':{'lastUpdated':'%s'}"
            .formatted(type, state.time()),
        String.join(",", elements));
  }

  private static String formatLine(String... elements) {
    return ("{" + String.join(",", elements) + "}\n").replace('\'', '"');
  }
}
