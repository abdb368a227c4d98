package com.cireda.ledger.simulator.feeds;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.population.Fact;
import com.cireda.ledger.simulator.population.Population;
import com.ethlo.time.ITU;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The population's sources, registered with the cluster. Thread-safe. */
public final class Sources {
  private static final int BYTES_PER_ROW = 256;

  private final Map<String, String> tokens = new ConcurrentHashMap<>();

  /** Registers the sources; registering again changes nothing and returns the same tokens. */
  public Sources(Population population, AdminClient admin)
      throws IOException, InterruptedException {
    TaskGroup.runForEach(
        population.getSources(),
        4,
        source -> {
          var configuration = com.cireda.ledger.client.api.Source.of(source.kind().getWireName());
          tokens.put(source.sourceId(), admin.putSource(source.sourceId(), configuration));
        });
  }

  public Request createRowsRequest(String sourceId, List<Fact> rows) throws IOException {
    var body = new ByteArrayOutputStream(rows.size() * BYTES_PER_ROW);
    try (JsonGenerator json = Json.MAPPER.createGenerator(body)) {
      json.writeStartObject();
      json.writeArrayFieldStart("observations");
      for (Fact row : rows) {
        writeRow(row, json);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    return createRequest(sourceId, body.toByteArray());
  }

  Request createWatermarkRequest(String sourceId, Instant watermark) {
    return createRequest(sourceId, ObservationBatch.of(List.of(), watermark));
  }

  private Request createRequest(String sourceId, Object body) {
    String path = Request.formatPath("/v1/sources/%s/observations", sourceId);
    return Request.of("POST", path, tokens.get(sourceId), body);
  }

  private static void writeRow(Fact row, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("patientId", row.patientId());
    json.writeStringField("recordId", row.recordId());
    json.writeNumberField("revision", row.revision());
    if (row.retracted()) {
      json.writeStringField("status", "retracted");
    } else {
      json.writeStringField("type", row.concept().type());
      json.writeStringField("system", row.concept().system());
      json.writeStringField("code", row.concept().code());
      json.writeStringField("validFrom", ITU.formatUtc(row.validFrom().atOffset(ZoneOffset.UTC)));
      if (row.concept().display() != null) {
        writeTexts(row, row.concept().display(), json);
      }
      if (row.validTo() != null) {
        json.writeStringField("validTo", row.validTo().toString());
      }
      if (row.value() != null) {
        json.writeNumberField("value", row.value());
        json.writeStringField("unit", row.concept().unit());
      }
      if (row.daysSupply() != null) {
        json.writeNumberField("daysSupply", row.daysSupply());
      }
    }
    json.writeEndObject();
  }

  /** Real rows have a display text, and the sender's own codes beside the standard one. */
  private static void writeTexts(Fact row, String display, JsonGenerator json) throws IOException {
    json.writeStringField("display", display);
    json.writeArrayFieldStart("otherCodings");
    for (String catalog : List.of("order", "billing")) {
      json.writeStartObject();
      json.writeStringField("system", "urn:cireda:local:" + catalog);
      json.writeStringField(
          "code",
          Integer.toHexString((row.concept().code() + row.sourceId() + catalog).hashCode()));
      json.writeStringField("display", display.toUpperCase(Locale.ROOT));
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
