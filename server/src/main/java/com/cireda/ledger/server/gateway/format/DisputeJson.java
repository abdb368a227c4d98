package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.JsonFields;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.service.identity.DeathResolution;
import com.cireda.ledger.service.ingestion.DisputedReading;
import com.cireda.ledger.service.ingestion.Resolution;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;

/** The readings of a quarantine item, and the request that selects among them. */
public final class DisputeJson {
  private static final int MAX_READING_COUNT = 10_000;
  private static final EnumNames<Resolution.Choice> CHOICES =
      new EnumNames<>(EnumSet.allOf(Resolution.Choice.class));
  private static final EnumNames<DeathResolution> VITAL_STATUSES =
      new EnumNames<>(EnumSet.allOf(DeathResolution.class));

  private DisputeJson() {}

  public static Resolution decodeResolution(JsonFields body) {
    Optional<Resolution.Choice> choice = body.find("choice", CHOICES::parse);
    Optional<List<String>> readingIds = body.findStrings("readingIds", MAX_READING_COUNT);
    if (choice.isEmpty() || readingIds.filter(List::isEmpty).isPresent()) {
      body.refuseField("readingIds", "needs a choice, and must not be empty");
    }
    return new Resolution(
        body.get("reason", Texts::checkReason),
        choice.orElse(null),
        readingIds.orElse(List.of()),
        body.find("vitalStatus", VITAL_STATUSES::parse).orElse(null));
  }

  public static void writeReading(JsonWriter json, DisputedReading reading) throws IOException {
    json.put("readingId", reading.readingId());
    json.put("patientId", reading.getPatientId());
    json.putObjects("facts", reading.facts(), FactJson::writeChartFact);
  }
}
