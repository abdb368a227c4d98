package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.timeline.FormerReadings;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.FormerReading;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonReader;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import java.io.IOException;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Reads an observation and writes it back as a fact. */
public final class FactJson {
  static final int MAX_RECORD_ID_BYTES = 256;
  private static final int MAX_CODE_BYTES = 256;
  private static final int MAX_QUALIFIER_COUNT = 32;
  private static final int MAX_SECURITY_LABEL_COUNT = 32;
  private static final int MAX_OTHER_CODING_COUNT = 32;
  private static final int MAX_DAYS_SUPPLY = 36_500;
  private static final EnumNames<Fact.Status> STATUSES =
      new EnumNames<>(EnumSet.range(Fact.Status.ACTIVE, Fact.Status.REASSIGNED));
  public static final EnumNames<Fact.Type> TYPES =
      new EnumNames<>(EnumSet.range(Fact.Type.LAB, Fact.Type.CLAIM));

  private FactJson() {}

  static Fact readFact(
      JsonReader reader, String sourceId, ZoneId zone, Consumer<Demographics> onPatient)
      throws IOException {
    Fact.Builder fact = Fact.newBuilder().setSourceId(sourceId);
    boolean hasRevision = false;
    boolean hasValidFrom = false;
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      hasRevision |= field.equals("revision");
      hasValidFrom |= field.equals("validFrom");
      switch (field) {
        case "patient" -> onPatient.accept(readPatient(reader));
        case "formerReading" -> fact.setFormerReading(readFormerReading(reader, zone));
        default -> readField(reader, field, fact, zone);
      }
    }
    reader.requireField(!fact.getPatientId().isEmpty(), "patientId");
    reader.requireField(!fact.getRecordId().isEmpty(), "recordId");
    reader.requireField(hasRevision, "revision");
    if (fact.getStatus() == Fact.Status.ACTIVE) {
      reader.requireField(fact.getType() != Fact.Type.TYPE_UNSPECIFIED, "type");
      reader.requireField(!fact.getSystem().isEmpty(), "system");
      reader.requireField(!fact.getCode().isEmpty(), "code");
      reader.requireField(hasValidFrom, "validFrom");
    }
    if (fact.getPrefix() && fact.getStatus() != Fact.Status.RETRACTED) {
      reader.failField("prefix", "requires status retracted");
    }
    if (fact.getReissueRevision() != 0
        && (fact.getStatus() != Fact.Status.ACTIVE
            || fact.getReissueRevision() < fact.getRevision())) {
      reader.failField("reissueRevision", "requires status active, and must not be below revision");
    }
    if (!fact.getGroupPrefix().isEmpty()
        && (fact.getPrefix()
            || !fact.getRecordId().startsWith(fact.getGroupPrefix())
            || fact.getRecordId().equals(fact.getGroupPrefix()))) {
      reader.failField("groupPrefix", "must be a proper prefix of recordId, and excludes prefix");
    }
    if (fact.getStatus() != Fact.Status.ACTIVE && fact.getFiling().getRestatementRevision() != 0) {
      reader.failField("restatementRevision", "requires status active");
    }
    FilingJson.checkFiling(reader, fact);
    if (hasValidFrom && fact.hasValidTo() && fact.getValidTo() < fact.getValidFrom()) {
      reader.failField("validTo", "must not precede validFrom");
    }
    return fact.build();
  }

  static void readField(JsonReader reader, String field, Fact.Builder fact, ZoneId zone)
      throws IOException {
    switch (field) {
      case "patientId" -> fact.setPatientId(Texts.checkIdentifier(reader.getString()));
      case "recordId" ->
          fact.setRecordId(Texts.checkIdentifier(reader.getString(), MAX_RECORD_ID_BYTES));
      case "revision" -> fact.setRevision(reader.getLong(0, Long.MAX_VALUE));
      case "reissueRevision" -> fact.setReissueRevision(reader.getLong(1, Long.MAX_VALUE - 1));
      case "prefix" -> fact.setPrefix(reader.getBoolean());
      case "groupPrefix" ->
          fact.setGroupPrefix(Texts.checkIdentifier(reader.getString(), MAX_RECORD_ID_BYTES));
      case "namespace" -> FilingJson.readNamespace(reader, fact.getFilingBuilder());
      case "tie" -> FilingJson.readTie(reader, fact.getFilingBuilder());
      case "instance" -> FilingJson.readInstance(reader, fact.getFilingBuilder(), zone);
      case "order" -> FilingJson.readOrder(reader, fact.getFilingBuilder(), zone);
      case "clock" -> FilingJson.readClock(reader, fact.getFilingBuilder(), zone);
      case "event" -> FilingJson.readEvent(reader, fact.getFilingBuilder());
      case "relation" -> FilingJson.readRelation(reader, fact.getFilingBuilder(), zone);
      case "delivery" -> FilingJson.readDelivery(reader, fact.getFilingBuilder());
      case "sentPatientId" ->
          fact.getFilingBuilder()
              .setSentPatientId(Texts.checkIdentifier(reader.getString(), MAX_RECORD_ID_BYTES));
      case "inherits" -> FilingJson.readInheritance(reader, fact.getFilingBuilder());
      case "earlierReading" -> FilingJson.readEarlierReading(reader, fact.getFilingBuilder(), zone);
      case "restatementRevision" ->
          fact.getFilingBuilder().setRestatementRevision(reader.getLong(1, Long.MAX_VALUE));
      case "status" -> fact.setStatus(STATUSES.parse(reader.getString()));
      case "type" -> fact.setType(TYPES.parse(reader.getString()));
      case "system" -> fact.setSystem(checkCode(reader.getString()));
      case "code" -> fact.setCode(checkCode(reader.getString()));
      case "otherCodings" ->
          reader.readArray(MAX_OTHER_CODING_COUNT, () -> fact.addOtherCodings(readCoding(reader)));
      case "value" -> {
        if (reader.isString()) {
          fact.setValueText(Texts.checkNote(reader.getString()));
        } else {
          fact.setValue(reader.getDouble());
        }
      }
      case "unit" -> fact.setUnit(Texts.checkLabel(reader.getString()));
      case "validFrom" -> {
        String text = reader.getString();
        if (Times.isDate(text)) {
          fact.setValidFrom(Times.parseDate(text).getStartMicros(zone)).setValidFromDate(text);
        } else {
          fact.setValidFrom(Times.parseTime(text));
        }
      }
      case "validTo" -> {
        String text = reader.getString();
        if (Times.isDate(text)) {
          fact.setValidTo(Times.parseDate(text).getEndMicros(zone)).setValidToDate(text);
        } else {
          fact.setValidTo(Times.parseTime(text));
        }
      }
      case "daysSupply" -> fact.setDaysSupply((int) reader.getLong(0, MAX_DAYS_SUPPLY));
      case "comparator" -> fact.setComparator(parseComparator(reader.getString()));
      case "directions" -> fact.setDirections(Texts.checkNote(reader.getString()));
      case "details" -> fact.setDetails(Texts.checkNote(reader.getString()));
      case "prescriber" -> fact.setPrescriber(Texts.checkLabel(reader.getString()));
      case "negated" -> fact.setNegated(reader.getBoolean());
      case "display" -> fact.setDisplay(Texts.checkNote(reader.getString()));
      case "qualifiers" ->
          reader.readArray(
              MAX_QUALIFIER_COUNT,
              () -> fact.addQualifiers(Texts.checkIdentifier(reader.getString())));
      case "securityLabels" -> {
        var labels = new TreeSet<String>();
        reader.readArray(
            MAX_SECURITY_LABEL_COUNT, () -> labels.add(Texts.checkIdentifier(reader.getString())));
        fact.addAllSecurityLabels(labels);
      }
      default -> throw InvalidValueException.ofUnknownField();
    }
  }

  private static Demographics readPatient(JsonReader reader) throws IOException {
    Demographics.Builder patient = Demographics.newBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "name" -> patient.setName(Texts.checkLabel(reader.getString()));
        case "birthDate" -> patient.setBirthDate(MemberJson.checkBirthDate(reader.getString()));
        case "sex" -> patient.setSex(Texts.checkLabel(reader.getString()));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    return patient.build();
  }

  private static FormerReading readFormerReading(JsonReader reader, ZoneId zone)
      throws IOException {
    return FormerReading.newBuilder()
        .setDigest(FormerReadings.computeDigest(readEarlierRow(reader, zone)))
        .build();
  }

  /** Reads the row that an earlier release derived, which cannot have such a row itself. */
  static Fact readEarlierRow(JsonReader reader, ZoneId zone) throws IOException {
    Fact.Builder row = Fact.newBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      if (field.equals("earlierReading")) {
        throw InvalidValueException.ofUnknownField();
      }
      readField(reader, field, row, zone);
    }
    return row.build();
  }

  private static Coding readCoding(JsonReader reader) throws IOException {
    Coding.Builder coding = Coding.newBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "system" -> coding.setSystem(checkCode(reader.getString()));
        case "code" -> coding.setCode(checkCode(reader.getString()));
        case "display" -> coding.setDisplay(Texts.checkNote(reader.getString()));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(!coding.getSystem().isEmpty(), "system");
    reader.requireField(!coding.getCode().isEmpty(), "code");
    return coding.build();
  }

  public static String checkCode(String text) {
    return Texts.checkIdentifier(text, MAX_CODE_BYTES);
  }

  public static void writeCoding(JsonWriter json, Coding coding) throws IOException {
    json.put("system", coding.getSystem());
    json.put("code", coding.getCode());
    json.putIfNotEmpty("display", coding.getDisplay());
  }

  /** Writes the observation's fields, its {@code sourceId} and its {@code systemTime}. */
  public static void writeFact(JsonWriter json, Fact fact) throws IOException {
    json.put("sourceId", fact.getSourceId());
    json.put("patientId", fact.getPatientId());
    json.put("recordId", fact.getRecordId());
    json.put("revision", fact.getRevision());
    if (fact.getReissueRevision() != 0) {
      json.put("reissueRevision", fact.getReissueRevision());
    }
    json.put("status", fact.getStatus());
    if (fact.getPrefix()) {
      json.put("prefix", true);
    }
    writeContent(json, fact);
    writeValidPeriod(json, fact, fact.getStatus() == Fact.Status.ACTIVE);
    json.putSystemTime("systemTime", fact.getSystemTime());
  }

  /** Writes the observation of an action. */
  static void writeObservation(JsonWriter json, Fact fact) throws IOException {
    writeContent(json, fact);
    writeValidPeriod(json, fact, /* hasStart= */ false);
  }

  private static void writeContent(JsonWriter json, Fact fact) throws IOException {
    if (fact.getType() != Fact.Type.TYPE_UNSPECIFIED) {
      json.put("type", fact.getType());
    }
    json.putIfNotEmpty("system", fact.getSystem());
    json.putIfNotEmpty("code", fact.getCode());
    json.putIfNotEmpty("display", fact.getDisplay());
    if (fact.getOtherCodingsCount() > 0) {
      json.putObjects("otherCodings", fact.getOtherCodingsList(), FactJson::writeCoding);
    }
    json.putIfNotEmpty("codeName", fact.getCodeName());
    json.putIfNotEmpty("comparator", fact.getComparator());
    if (fact.hasValue()) {
      json.putNumber("value", fact.getValue());
    }
    json.putIfNotEmpty("value", fact.getValueText());
    json.putIfNotEmpty("unit", fact.getUnit());
    if (fact.hasDaysSupply()) {
      json.put("daysSupply", fact.getDaysSupply());
    }
    if (fact.getNegated()) {
      json.put("negated", true);
    }
    if (fact.getQualifiersCount() > 0) {
      json.putStrings("qualifiers", fact.getQualifiersList());
    }
    json.putIfNotEmpty("directions", fact.getDirections());
    json.putIfNotEmpty("prescriber", fact.getPrescriber());
    json.putIfNotEmpty("details", fact.getDetails());
    if (fact.getSecurityLabelsCount() > 0) {
      json.putStrings("securityLabels", fact.getSecurityLabelsList());
    }
    json.putIfNotEmpty("author", fact.getAuthor());
  }

  /** Adds the derivation, which names another patient id and is therefore not part of evidence. */
  public static void writeChartFact(JsonWriter json, Fact fact) throws IOException {
    writeFact(json, fact);
    if (fact.hasDerivation()) {
      json.putObjectOrNull("derivation", fact.getDerivation(), FactJson::writeDerivation);
    }
  }

  private static void writeDerivation(JsonWriter json, Derivation derivation) throws IOException {
    json.put("kind", derivation.getKind());
    if (derivation.getKind() == Derivation.Kind.RESOLUTION) {
      json.put("actor", derivation.getActor());
      json.put("quarantineId", derivation.getQuarantineId());
    } else {
      json.put("patientId", derivation.getPatientId());
      json.put("recordId", derivation.getRecordId());
      json.put("revision", derivation.getRevision());
    }
  }

  private static void writeValidPeriod(JsonWriter json, Fact fact, boolean hasStart)
      throws IOException {
    if (!fact.getValidFromDate().isEmpty()) {
      json.put("validFrom", fact.getValidFromDate());
    } else if (hasStart || fact.getValidFrom() != 0) {
      json.putTime("validFrom", fact.getValidFrom());
    }
    if (!fact.getValidToDate().isEmpty()) {
      json.put("validTo", fact.getValidToDate());
    } else if (fact.hasValidTo()) {
      json.putTime("validTo", fact.getValidTo());
    }
  }

  private static String parseComparator(String text) {
    return Texts.checkChoice(text, "<", "<=", "=", ">=", ">").equals("=") ? "" : text;
  }
}
