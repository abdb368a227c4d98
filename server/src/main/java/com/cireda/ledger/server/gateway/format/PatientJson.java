package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.PatientStatement.Purpose;
import com.cireda.ledger.engine.patient.PatientStatement.VitalStatus;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.PatientDescription;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;

/** Reads a source's statements about its patients, and writes their outcomes. */
public final class PatientJson {
  public static final int MAX_STATEMENT_COUNT = 1000;
  static final List<String> STRONG_ID_TYPES = List.of("medicareNumber", "socialSecurityNumber");
  private static final int MAX_IDENTIFIER_COUNT = 8;
  private static final int MAX_ALIAS_COUNT = 8;
  private static final EnumNames<Purpose> PURPOSES = new EnumNames<>(EnumSet.allOf(Purpose.class));
  private static final EnumNames<VitalStatus> VITAL_STATUSES =
      new EnumNames<>(EnumSet.range(VitalStatus.UNKNOWN, VitalStatus.DECEASED));
  private static final EnumNames<IdentityEvent.Kind> EVENT_KINDS =
      new EnumNames<>(EnumSet.allOf(IdentityEvent.Kind.class));

  private PatientJson() {}

  public static PatientStatement readStatement(JsonFields fields) {
    var identifiers = new ArrayList<>(List.of(readId(fields)));
    fields
        .findObjects("otherIds", MAX_IDENTIFIER_COUNT, PatientJson::readId)
        .ifPresent(identifiers::addAll);
    Demographics.Builder demographics = readDemographics(fields).toBuilder();
    fields.find("deceasedAt", MemberJson::parseTimeOrDate).ifPresent(demographics::setDeceasedAt);
    VitalStatus vitalStatus =
        fields
            .find(
                "vitalStatus",
                text ->
                    VITAL_STATUSES.parse(
                        demographics.hasDeceasedAt() ? Texts.checkChoice(text, "deceased") : text))
            .orElse(demographics.hasDeceasedAt() ? VitalStatus.DECEASED : VitalStatus.UNCHANGED);
    return new PatientStatement(
        identifiers,
        fields.find("purpose", PURPOSES::parse).orElse(Purpose.REFERENCE),
        demographics.build(),
        vitalStatus,
        fields
            .find("statedAt", MemberJson::parseTimeOrDate)
            .map(OptionalLong::of)
            .orElseGet(OptionalLong::empty),
        readStrongIds(fields),
        fields.getFlag("localTime"),
        fields.findLong("version", 0, Long.MAX_VALUE).orElse(0L),
        fields.find("middleName", Texts::checkLabel).orElse(""),
        fields.getFlag("multipleBirth"),
        MemberJson.readRemovedIdTypes(fields).stream()
            .filter(type -> !hasPlaceholder(fields, type))
            .toList(),
        fields.findObjects("aliases", MAX_ALIAS_COUNT, PatientJson::readAlias).orElse(List.of()));
  }

  /** A masked number shows that the source still has one. */
  private static boolean hasPlaceholder(JsonFields fields, String type) {
    return fields
        .find(type, Texts::checkLabel)
        .filter(value -> !value.isBlank() && PatientStatement.formatStrongId(type, value).isEmpty())
        .isPresent();
  }

  private static PatientDescription readAlias(JsonFields fields) {
    return PatientDescription.newBuilder()
        .setDemographics(
            Demographics.newBuilder().setName(fields.find("name", Texts::checkLabel).orElse("")))
        .addAllStrongIds(readStrongIds(fields))
        .build();
  }

  public static IdentityEvent readEvent(JsonFields fields) {
    return new IdentityEvent(
        fields.get("kind", EVENT_KINDS::parse),
        fields.getIdentifier("patientId"),
        fields.getIdentifier("otherPatientId"),
        fields.get("occurredAt", Times::parseTime),
        fields.find("eventId", Texts::checkLabel).orElse(""),
        fields.getFlag("localTime"));
  }

  public static void writeOutcome(JsonWriter json, PatientOutcome outcome) throws IOException {
    json.put("patientId", outcome.patientId());
    json.put("status", outcome.status());
    json.putIfNotEmpty("cause", outcome.cause());
  }

  static List<String> readStrongIds(JsonFields fields) {
    return STRONG_ID_TYPES.stream()
        .flatMap(type ->
            fields
                .find(type, Texts::checkLabel)
                .flatMap(value -> PatientStatement.formatStrongId(type, value))
                .stream())
        .toList();
  }

  static Demographics readDemographics(JsonFields fields) {
    return Demographics.newBuilder()
        .setName(fields.find("name", Texts::checkLabel).orElse(""))
        .setBirthDate(fields.find("birthDate", MemberJson::checkBirthDate).orElse(""))
        .setSex(fields.find("sex", Texts::checkLabel).orElse(""))
        .build();
  }

  private static PatientStatement.Id readId(JsonFields fields) {
    String value = fields.getIdentifier("patientId");
    return fields
        .find(
            "authority",
            authority -> {
              var id = new PatientStatement.Id(value, authority);
              // The qualified form may become a patient id.
              Texts.checkIdentifier(id.formatQualified());
              return id;
            })
        .orElse(new PatientStatement.Id(value, ""));
  }
}
