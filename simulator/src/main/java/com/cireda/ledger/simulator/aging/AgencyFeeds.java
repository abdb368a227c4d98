package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;

/** The sources' daily rows, corrections, quarantine items and watermarks. */
final class AgencyFeeds {
  private static final String LOINC = "http://loinc.org";
  private static final String RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm";
  private static final String ICD = "http://hl7.org/fhir/sid/icd-10-cm";
  private static final String ACT_CODE = "http://terminology.hl7.org/CodeSystem/v3-ActCode";

  private final Agency agency;
  private final Transport transport;
  private final Random random;
  private final Map<String, String> tokensBySourceId = new TreeMap<>();

  /** By day and source id. Corrections and resolutions are added to later days. */
  private final Map<Integer, Map<String, ObjectNode>> batches = new HashMap<>();

  private long rowCount;

  /** Registers the sources. */
  AgencyFeeds(Agency agency, Transport transport, AdminClient admin, Random random) {
    this.agency = agency;
    this.transport = transport;
    this.random = random;
    Agency.SOURCE_COUNTS.forEach((kind, count) -> {
      for (int index = 0; index < count; index++) {
        String sourceId = kind + '-' + index;
        tokensBySourceId.put(
            sourceId, admin.putSource(sourceId, new Source(kind, null, "linked", "UTC")));
      }
    });
  }

  long getRowCount() {
    return rowCount;
  }

  void sendWatermarks(int count) throws IOException, InterruptedException {
    Instant now = agency.getTime().truncatedTo(ChronoUnit.SECONDS);
    TaskGroup.runForEach(
        tokensBySourceId.keySet(),
        tokensBySourceId.size(),
        sourceId -> {
          for (int lagMinutes = count; lagMinutes > 0; lagMinutes--) {
            sendBatch(
                sourceId,
                Map.of(
                    "observations",
                    List.of(),
                    "watermark",
                    now.minus(Duration.ofMinutes(lagMinutes)).toString()));
          }
        });
  }

  void sendRows() throws IOException, InterruptedException {
    for (Patient patient : agency.updateCensus()) {
      addRow(patient, "adt", "encounter", ACT_CODE, "IMP")
          .put("validFrom", agency.getDayStart().minus(Duration.ofDays(5)).toString())
          .put("validTo", agency.getDayStart().minus(Duration.ofDays(1)).toString());
      patient.diagnosisCodes().forEach(code -> addRow(patient, "clinic", "condition", ICD, code));
    }
    for (Agency.Episode episode : agency.listEpisodes()) {
      addCareRows(episode.patient());
      if (random.nextBoolean()) {
        addRoutineRow(agency.drawPatient());
      }
      if (random.nextInt(150) == 0) {
        addQuarantineItem(agency.drawPatient());
      }
    }
    Map<String, ObjectNode> due =
        Objects.requireNonNullElse(batches.remove(agency.getDay()), Map.of());
    TaskGroup.runForEach(
        due.entrySet(), due.size(), batch -> sendBatch(batch.getKey(), batch.getValue()));
  }

  private void addCareRows(Patient patient) {
    if (random.nextDouble() < 0.7) {
      addRoutineRow(patient);
    }
    if (agency.isChronic(patient)) {
      addRow(patient, "home", "vital", LOINC, "29463-7")
          .put("value", random.nextInt(1700, 1740) / 10.0)
          .put("unit", "[lb_av]");
    }
    for (String code : patient.drugCodes()) {
      if ((agency.getDay() + patient.index()) % 30 == 0 && random.nextDouble() < 0.9) {
        addRow(patient, "pharmacy", "medicationDispense", RXNORM, code).put("daysSupply", 30);
      }
    }
  }

  private void addRoutineRow(Patient patient) {
    int percentile = random.nextInt(100);
    if (percentile < 7) {
      addLabResult(
          patient, "33914-3", patient.meanEgfr() + random.nextInt(-5, 5), "mL/min/{1.73_m2}");
    } else if (percentile < 14) {
      addLabResult(patient, "2823-3", random.nextInt(38, 59) / 10.0, "mmol/L");
    } else if (percentile < 15) {
      addLabResult(patient, "4548-4", random.nextInt(60, 95) / 10.0, "%");
    } else if (percentile < 35) {
      addLabResult(patient, "2951-2", random.nextInt(133, 145), "mmol/L");
    } else if (percentile < 55) {
      addRow(patient, "clinic", "vital", LOINC, "8480-6")
          .put("value", random.nextInt(110, 160))
          .put("unit", "mm[Hg]");
    } else {
      addRow(patient, "claims", "claim", ICD, agency.drawItem(patient.diagnosisCodes()));
    }
  }

  /** Within ten days, 2% of the results are corrected and 1% are retracted. */
  private void addLabResult(Patient patient, String code, double value, String unit) {
    ObjectNode row =
        addRow(patient, "lab", "lab", LOINC, code).put("value", value).put("unit", unit);
    int percentile = random.nextInt(100);
    if (percentile < 3) {
      ObjectNode revision =
          percentile == 0
              ? row.deepCopy().retain("patientId", "recordId").put("status", "retracted")
              : row.deepCopy().put("value", Math.round(value * 10.5) / 10.0);
      getBatch(random.nextInt(1, 11), patient.getSourceId("lab"))
          .withArrayProperty("observations")
          .add(revision.put("revision", 2));
    }
  }

  /** One row in 500 names a patient who is never enrolled. Claims are up to 45 days late. */
  private ObjectNode addRow(Patient patient, String kind, String type, String system, String code) {
    rowCount++;
    Duration lag =
        Duration.ofMinutes(
            random.nextLong(Duration.ofDays(kind.equals("claims") ? 45 : 1).toMinutes()));
    return getBatch(0, patient.getSourceId(kind))
        .withArrayProperty("observations")
        .addObject()
        .put("patientId", random.nextInt(500) == 0 ? "U" + rowCount : patient.getPatientId())
        .put("recordId", "R" + rowCount)
        .put("revision", 1)
        .put("type", type)
        .put("system", system)
        .put("code", code)
        .put("validFrom", agency.getDayStart().minus(lag).toString());
  }

  /** One item in 20 stays open. */
  private void addQuarantineItem(Patient patient) {
    String sourceId = random.nextBoolean() ? "claims-0" : patient.getSourceId("lab");
    String quarantineId = Long.toHexString(random.nextLong());
    getBatch(0, sourceId)
        .withArrayProperty("quarantine")
        .addObject()
        .put("quarantineId", quarantineId)
        .put("cause", "unreadable date")
        .put("content", quarantineId.repeat(20))
        .putArray("patientIds")
        .add(patient.getPatientId());
    if (random.nextInt(20) > 0) {
      getBatch(1, sourceId).withArrayProperty("resolve").add(quarantineId);
    }
  }

  private ObjectNode getBatch(int daysAhead, String sourceId) {
    return batches
        .computeIfAbsent(agency.getDay() + daysAhead, _ -> new TreeMap<>())
        .computeIfAbsent(
            sourceId,
            _ -> Json.MAPPER.createObjectNode().set("observations", Json.MAPPER.createArrayNode()));
  }

  private void sendBatch(String sourceId, Object batch) {
    transport.execute(
        Request.of(
            "POST",
            "/v1/sources/" + sourceId + "/observations",
            tokensBySourceId.get(sourceId),
            batch));
  }
}
