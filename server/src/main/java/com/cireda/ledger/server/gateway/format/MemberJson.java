package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.identity.MemberPatch;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;

/** Reads and writes members, identifiers and visits. */
public final class MemberJson {
  public static final int MAX_IDENTIFIER_COUNT = 1000;

  private static final List<String> DEMOGRAPHIC_FIELDS = List.of("name", "birthDate", "sex");

  private MemberJson() {}

  public static MemberPatch readMember(JsonFields fields) {
    Member member =
        Member.newBuilder()
            .setMemberId(fields.getIdentifier("memberId"))
            .setDemographics(readStatedDemographics(fields))
            .addAllStrongIds(PatientJson.readStrongIds(fields))
            .addAllIdentifiers(
                fields
                    .findObjects("identifiers", MAX_IDENTIFIER_COUNT, MemberJson::readIdentifier)
                    .orElse(List.of()))
            .build();
    boolean alive = fields.getFlag("alive");
    if (alive) {
      fields.refuseField("deceasedAt", "must be absent when alive is true");
    }
    return new MemberPatch(
        member,
        DEMOGRAPHIC_FIELDS.stream().allMatch(fields::hasField),
        alive,
        fields.getFlag("confirm"),
        readRemovedIdTypes(fields));
  }

  static List<String> readRemovedIdTypes(JsonFields fields) {
    List<String> types =
        fields.findStrings("removeNumbers", PatientJson.STRONG_ID_TYPES.size()).orElse(List.of());
    if (!PatientJson.STRONG_ID_TYPES.containsAll(types)) {
      fields.refuseField("removeNumbers", "must list only " + PatientJson.STRONG_ID_TYPES);
    }
    return types;
  }

  public static Demographics readDemographics(JsonFields fields) {
    DEMOGRAPHIC_FIELDS.forEach(name -> fields.get(name, Texts::checkLabel));
    return readStatedDemographics(fields);
  }

  private static Demographics readStatedDemographics(JsonFields fields) {
    Demographics.Builder demographics = Demographics.newBuilder();
    fields.find("name", Texts::checkLabel).ifPresent(demographics::setName);
    fields.find("birthDate", MemberJson::checkBirthDate).ifPresent(demographics::setBirthDate);
    fields.find("sex", Texts::checkLabel).ifPresent(demographics::setSex);
    fields.find("deceasedAt", MemberJson::parseTimeOrDate).ifPresent(demographics::setDeceasedAt);
    return demographics.build();
  }

  public static Identifier readIdentifier(JsonFields fields) {
    return Identifier.newBuilder()
        .setSourceId(fields.getIdentifier("sourceId"))
        .setPatientId(fields.getIdentifier("patientId"))
        .build();
  }

  public static Visit readVisit(JsonFields fields) {
    return Visit.newBuilder()
        .setVisitId(fields.getIdentifier("visitId"))
        .setClinicianId(fields.getIdentifier("clinicianId"))
        .setMemberId(fields.getIdentifier("memberId"))
        .setStart(fields.get("start", Times::parseTime))
        .setCancelled(fields.getFlag("cancelled"))
        .build();
  }

  public static void writeMember(JsonWriter json, Member member) throws IOException {
    json.put("memberId", member.getMemberId());
    writeDemographics(json, member.getDemographics());
    json.put("identityVersion", member.getIdentityVersion());
    json.putObjects("identifiers", member.getIdentifiersList(), MemberJson::writeIdentifier);
    json.putOrNull("mergedInto", member.getMergedInto());
  }

  public static void writeIdentifier(JsonWriter json, Identifier identifier) throws IOException {
    json.put("sourceId", identifier.getSourceId());
    json.put("patientId", identifier.getPatientId());
  }

  /** A visit in a package has no clinician. */
  public static void writeVisit(JsonWriter json, Visit visit) throws IOException {
    json.put("visitId", visit.getVisitId());
    json.putIfNotEmpty("clinicianId", visit.getClinicianId());
    json.putTime("start", visit.getStart());
  }

  public static void writeDemographics(JsonWriter json, Demographics demographics)
      throws IOException {
    json.put("name", demographics.getName());
    json.put("birthDate", demographics.getBirthDate());
    json.put("sex", demographics.getSex());
    if (demographics.hasDeceasedAt()) {
      json.putTime("deceasedAt", demographics.getDeceasedAt());
    }
  }

  /** An empty birth date is unknown, as it often is in an admission message. */
  public static String checkBirthDate(String text) {
    if (!text.isEmpty()) {
      Times.parseDate(text);
    }
    return text;
  }

  static long parseTimeOrDate(String text) {
    return Times.isDate(text)
        ? Times.parseDate(text).getStartMicros(ZoneOffset.UTC)
        : Times.parseTime(text);
  }
}
