package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.engine.catalog.Quarantine;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Sending;
import com.cireda.ledger.model.SentRow;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.format.DisputeJson;
import com.cireda.ledger.server.gateway.format.FactJson;
import com.cireda.ledger.server.gateway.format.ObservationJson;
import com.cireda.ledger.server.gateway.format.SourceJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Page;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Ingestion, and the state of each source. */
public final class SourceRoutes {
  private final Ledger ledger;

  public SourceRoutes(Ledger ledger) {
    this.ledger = ledger;
  }

  public List<Route> getRoutes() {
    String source = "/v1/sources/{sourceId}";
    return List.of(
        Route.postBatch(source + "/observations", Access.of(Role.SOURCE), this::ingestBatch),
        Route.get(
            source + "/patients/{patientId}/latest-revision",
            Access.of(Role.SOURCE),
            this::getLatestRevision),
        Route.get(
            source + "/patients/{patientId}/latest-update",
            Access.of(Role.SOURCE),
            this::getLatestUpdate),
        Route.get(source + "/patients/{patientId}/sent-rows", Access.ANY_USER, this::listSentRows),
        Route.get("/v1/sources", Access.ANY_USER, this::listSources),
        Route.get(
            source,
            Access.of(Role.ADMIN, Role.AUDITOR, Role.STEWARD, Role.SOURCE),
            this::getSource),
        Route.get(
            source + "/quarantine",
            Access.of(Role.ADMIN, Role.AUDITOR, Role.STEWARD, Role.SOURCE),
            this::listQuarantined),
        Route.get(
            source + "/quarantined-facts",
            Access.of(Role.ADMIN, Role.STEWARD, Role.SOURCE),
            this::listQuarantinedFacts),
        Route.get(
            source + "/archived-messages",
            Access.of(Role.ADMIN, Role.AUDITOR, Role.STEWARD, Role.SOURCE),
            this::listArchived),
        Route.get(
            source + "/quarantine/{quarantineId}/readings",
            Access.of(Role.ADMIN, Role.AUDITOR, Role.STEWARD, Role.SOURCE),
            this::listReadings),
        Route.post(
            source + "/quarantine/{quarantineId}/resolution",
            Access.ADMIN_OR_STEWARD,
            this::resolveQuarantined));
  }

  private Reply ingestBatch(Request request) {
    String sourceId = request.getPathIdentifier("sourceId");
    IngestionService.Receipt receipt =
        ledger
            .getIngestion()
            .ingestBatch(
                request.getCaller(),
                sourceId,
                request::computeRequestId,
                zone -> ObservationJson.decodeBatch(request.getBody(), sourceId, ZoneId.of(zone)));
    return Replies.ofCommit(
        receipt.systemTime(),
        json -> {
          if (!receipt.quarantined().isEmpty()) {
            json.putObjects(
                "quarantined",
                receipt.quarantined(),
                (_, item) -> {
                  json.put("quarantineId", item.getQuarantineId());
                  json.put("cause", item.getCause());
                });
          }
        });
  }

  private static RecordKey getRecordKey(Request request) {
    return new RecordKey(
        request.getPathIdentifier("sourceId"),
        request.getPathIdentifier("patientId"),
        request.getQuery("recordId", Texts::checkNote));
  }

  private Reply listSentRows(Request request) {
    return Replies.ofRead(
        ledger.getLatestVersions().listSentRows(request.getCaller(), getRecordKey(request)),
        (json, rows) -> json.putObjects("rows", rows, SourceRoutes::writeSentRow));
  }

  private static void writeSentRow(JsonWriter json, SentRow row) throws IOException {
    Sending sending = row.getSendings(0);
    Filing filing = row.getFact().getFiling();
    FactJson.writeFact(
        json, row.getFact().toBuilder().setSystemTime(sending.getSystemTime()).build());
    json.put("action", filing.getEvent().getAction());
    json.putIfNotEmpty("sender", filing.getEvent().getSender());
    json.putIfNotEmpty("sentPatientId", filing.getSentPatientId());
    json.putTime("recordedAt", TimeUnit.SECONDS.toMicros(sending.getRecordedSecond()));
  }

  private Reply getLatestRevision(Request request) {
    return Replies.ofRead(
        ledger.getLatestVersions().findLatestRevision(request.getCaller(), getRecordKey(request)),
        (json, latest) -> {
          if (latest.isPresent()) {
            json.putObject(
                "record",
                fields -> {
                  fields.put("revision", latest.get().revision());
                  fields.put("retracted", latest.get().isRetracted());
                });
          }
        });
  }

  private Reply getLatestUpdate(Request request) {
    return Replies.ofRead(
        ledger
            .getLatestVersions()
            .findLatestUpdate(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                request.getPathIdentifier("patientId")),
        (json, latest) -> {
          if (latest.isPresent()) {
            json.putObject(
                "update",
                fields -> {
                  fields.put("hasTime", latest.get().hasTime());
                  fields.put("hasVersion", latest.get().hasVersion());
                });
          }
        });
  }

  private Reply listSources(Request request) {
    AsOf<List<Source>> answer = readSources(request);
    return Replies.ofRead(
        answer,
        (json, sources) ->
            json.putObjects(
                "sources", sources, (_, source) -> writeSource(json, source, answer.asOf())));
  }

  private Reply getSource(Request request) {
    String sourceId = request.getPathIdentifier("sourceId");
    AsOf<List<Source>> answer = readSources(request);
    Source source =
        answer.value().stream()
            .filter(candidate -> candidate.getSourceId().equals(sourceId))
            .findAny()
            .orElseThrow(() ->
                new LedgerException(
                    LedgerException.Code.UNKNOWN_SOURCE,
                    "source '" + sourceId + "' is not registered"));
    return Replies.ofRead(answer, (json, _) -> writeSource(json, source, answer.asOf()));
  }

  private void writeSource(JsonWriter json, Source source, long asOf) throws IOException {
    SourceJson.writeSource(json, source, asOf);
    if (ledger.hasHeldWatermark(source, asOf)) {
      json.putTime("statedWatermark", source.getStatedWatermark());
    }
  }

  private Reply listQuarantined(Request request) {
    Optional<Boolean> holdsWatermark = Queries.findFlag(request, "holdsWatermark");
    Page<QuarantineItem> page =
        ledger
            .getReads()
            .listQuarantined(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                item ->
                    holdsWatermark.isEmpty()
                        || holdsWatermark.get() == Quarantine.holdsWatermark(item),
                Queries.getPage(request));
    return Replies.ofPage(
        request,
        "items",
        page,
        (json, item) -> {
          json.put("quarantineId", item.getQuarantineId());
          if (item.getPatientIdsCount() > 0) {
            json.putStrings("patientIds", item.getPatientIdsList());
            json.putEnums("types", item.getTypesList());
          }
          if (item.getDisputedRecordIdsCount() > 0) {
            json.putStrings("disputedRecordIds", item.getDisputedRecordIdsList());
          }
          if (item.getDisputesDeath()) {
            json.put("disputesDeath", true);
          }
          if (item.getHoldsWatermark()) {
            json.put("holdsWatermark", true);
          }
          if (!item.getNamespace().isEmpty()) {
            json.put("namespace", item.getNamespace());
          }
          json.put("file", item.getFile());
          json.put("line", item.getLine());
          json.put("cause", item.getCause());
          json.put("format", item.getFormat());
          json.put("content", item.getContent());
          json.putSystemTime("systemTime", item.getSystemTime());
        });
  }

  private Reply listQuarantinedFacts(Request request) {
    Page<Fact> page =
        ledger
            .getReads()
            .listQuarantinedFacts(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                Queries.getPage(request));
    return Replies.ofPage(request, "facts", page, FactJson::writeFact);
  }

  private Reply listArchived(Request request) {
    return Replies.ofPage(
        request,
        "messages",
        ledger
            .getIngestion()
            .listArchived(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                Queries.getPage(request)),
        (json, message) -> {
          json.put("messageId", message.getMessageId());
          json.put("content", message.getContent());
          json.putSystemTime("systemTime", message.getSystemTime());
        });
  }

  private Reply listReadings(Request request) {
    return Replies.ofRead(
        ledger
            .getQuarantine()
            .listReadings(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                request.getPathIdentifier("quarantineId"),
                Queries.findAsOf(request)),
        (json, readings) -> json.putObjects("readings", readings, DisputeJson::writeReading));
  }

  private Reply resolveQuarantined(Request request) {
    return Replies.ofCommit(
        ledger
            .getRepeatableServices(request.computeRequestId())
            .quarantine()
            .resolveQuarantined(
                request.getCaller(),
                request.getPathIdentifier("sourceId"),
                request.getPathIdentifier("quarantineId"),
                request.decodeBody(DisputeJson::decodeResolution)));
  }

  private AsOf<List<Source>> readSources(Request request) {
    return ledger.getReads().listSources(request.getCaller(), Queries.findAsOf(request));
  }
}
