package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.model.ArchivedMessage;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonReader;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.ingestion.PatientCheck;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The body of {@code POST /v1/sources/{sourceId}/observations}. */
public final class ObservationJson {
  public static final int MAX_ROW_COUNT = 10_000;
  private static final int MAX_CONTENT_BYTES = 1 << 20;
  private static final int MAX_QUARANTINED_PATIENT_COUNT = 80_000;
  private static final int MAX_CORRECTED_COUNT = 40_000;
  private static final int MAX_DISPUTED_COUNT = 256;

  private ObservationJson() {}

  /** Throws a 400 or 413 problem that names the row and field. Dates are read in {@code zone}. */
  public static IngestionService.Batch decodeBatch(byte[] body, String sourceId, ZoneId zone) {
    return JsonReader.decode(body, reader -> readBatch(reader, body, sourceId, zone));
  }

  private static IngestionService.Batch readBatch(
      JsonReader reader, byte[] body, String sourceId, ZoneId zone) throws IOException {
    List<Fact> facts = new ArrayList<>();
    List<QuarantineItem> quarantined = new ArrayList<>();
    List<String> resolvedIds = new ArrayList<>();
    List<ArchivedMessage> archived = new ArrayList<>();
    List<PatientCheck> checks = new ArrayList<>();
    Supplier<List<String>> rowTexts =
        Suppliers.memoize(() -> JsonReader.decode(body, ObservationJson::readRowTexts));
    Consumer<Demographics> onPatient =
        demographics -> {
          int index = facts.size();
          checks.add(new PatientCheck(index, demographics, () -> rowTexts.get().get(index)));
        };
    OptionalLong watermark = OptionalLong.empty();
    boolean hasObservations = false;
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "observations" -> {
          hasObservations = true;
          reader.readArray(
              MAX_ROW_COUNT, () -> facts.add(FactJson.readFact(reader, sourceId, zone, onPatient)));
        }
        case "watermark" -> watermark = OptionalLong.of(Times.parseTime(reader.getString()));
        case "quarantine" ->
            reader.readArray(MAX_ROW_COUNT, () -> quarantined.add(readQuarantined(reader)));
        case "archive" ->
            reader.readArray(MAX_ROW_COUNT, () -> archived.add(readArchived(reader, sourceId)));
        case "resolve" ->
            reader.readArray(
                MAX_ROW_COUNT, () -> resolvedIds.add(Texts.checkIdentifier(reader.getString())));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(hasObservations, "observations");
    if (quarantined.stream().mapToInt(QuarantineItem::getPatientIdsCount).sum()
        > MAX_QUARANTINED_PATIENT_COUNT) {
      reader.failField(
          "quarantine",
          "must have at most " + MAX_QUARANTINED_PATIENT_COUNT + " patientIds in all");
    }
    if (quarantined.stream().mapToInt(QuarantineItem::getCorrectsCount).sum()
        > MAX_CORRECTED_COUNT) {
      reader.failField(
          "quarantine", "must have at most " + MAX_CORRECTED_COUNT + " corrects in all");
    }
    return new IngestionService.Batch(
        sourceId, facts, watermark, quarantined, resolvedIds, archived, checks);
  }

  private static List<String> readRowTexts(JsonReader reader) throws IOException {
    List<String> texts = new ArrayList<>();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      if (field.equals("observations")) {
        reader.readArray(MAX_ROW_COUNT, () -> texts.add(reader.readRawValue()));
      } else {
        reader.skipValue();
      }
    }
    return texts;
  }

  private static ArchivedMessage readArchived(JsonReader reader, String sourceId)
      throws IOException {
    ArchivedMessage.Builder message = ArchivedMessage.newBuilder().setSourceId(sourceId);
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "patientIds" -> readPatientIds(reader, message::addPatientIds);
        case "messageId" -> message.setMessageId(Texts.checkIdentifier(reader.getString()));
        case "content" ->
            message.setContent(Texts.checkText(reader.getString(), MAX_CONTENT_BYTES));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(!message.getMessageId().isEmpty(), "messageId");
    reader.requireField(!message.getContent().isEmpty(), "content");
    return message.build();
  }

  private static void readPatientIds(JsonReader reader, Consumer<String> consumer)
      throws IOException {
    reader.readArray(
        MAX_ROW_COUNT, () -> consumer.accept(Texts.checkIdentifier(reader.getString())));
  }

  private static void readCorrected(
      JsonReader reader, QuarantineItem.CorrectedRecord.Builder record) throws IOException {
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "recordId" ->
            record.setRecordId(
                Texts.checkIdentifier(reader.getString(), FactJson.MAX_RECORD_ID_BYTES));
        case "namespace" -> record.setNamespace(Texts.checkLabel(reader.getString()));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(!record.getRecordId().isEmpty(), "recordId");
  }

  private static QuarantineItem readQuarantined(JsonReader reader) throws IOException {
    QuarantineItem.Builder item = QuarantineItem.newBuilder();
    reader.beginObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "quarantineId" -> item.setQuarantineId(Texts.checkIdentifier(reader.getString()));
        case "file" -> item.setFile(Texts.checkNote(reader.getString()));
        case "line" -> item.setLine(reader.getLong(0, Long.MAX_VALUE));
        case "cause" -> item.setCause(Texts.checkNote(reader.getString()));
        case "format" -> item.setFormat(Texts.checkLabel(reader.getString()));
        case "patientIds" -> readPatientIds(reader, item::addPatientIds);
        case "corrects" ->
            reader.readArray(MAX_ROW_COUNT, () -> readCorrected(reader, item.addCorrectsBuilder()));
        case "latent" -> item.setLatent(reader.getBoolean());
        case "disputedRecordIds" ->
            reader.readArray(
                MAX_DISPUTED_COUNT,
                () ->
                    item.addDisputedRecordIds(
                        Texts.checkIdentifier(reader.getString(), FactJson.MAX_RECORD_ID_BYTES)));
        case "holdsWatermark" -> item.setHoldsWatermark(reader.getBoolean());
        case "namespace" -> item.setNamespace(Texts.checkLabel(reader.getString()));
        case "types" ->
            reader.readArray(
                Fact.Type.CLAIM_VALUE,
                () -> item.addTypes(FactJson.TYPES.parse(reader.getString())));
        case "content" -> item.setContent(Texts.checkText(reader.getString(), MAX_CONTENT_BYTES));
        default -> throw InvalidValueException.ofUnknownField();
      }
    }
    reader.requireField(!item.getQuarantineId().isEmpty(), "quarantineId");
    reader.requireField(!item.getCause().isEmpty(), "cause");
    if ((item.getLatent() || item.getDisputedRecordIdsCount() > 0)
        && (item.getPatientIdsCount() != 1 || item.getCorrectsCount() > 0)) {
      reader.failField(
          "patientIds",
          "must have exactly one id, and corrects none, with latent or disputedRecordIds");
    }
    if (item.getLatent() && item.getDisputedRecordIdsCount() > 0) {
      reader.failField("disputedRecordIds", "must be empty in a latent item");
    }
    return item.build();
  }
}
