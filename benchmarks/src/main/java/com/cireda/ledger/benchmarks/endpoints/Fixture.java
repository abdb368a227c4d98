package com.cireda.ledger.benchmarks.endpoints;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * A member with a large chart on many tablets, and a tablet with a large caseload. Every member has
 * a recommendation, and every lab result is one that a rule reads.
 */
final class Fixture {
  private static final int ROWS_PER_REQUEST = 5_000;
  private static final int CASELOAD_FACT_COUNT = 100;

  final Size size;

  /**
   * The id of the source, of the large member and of the caseload's tablet; a prefix of the rest.
   */
  final String id;

  final String sourceToken;
  final String caseloadToken;
  final DeviceClient caseloadClient;
  final Map<String, String> tokensByDeviceId = new LinkedHashMap<>();
  final Instant start = Instant.now();

  private final Transport transport;
  private int recordCount;

  Fixture(Size size, Transport transport, String adminToken) {
    this.size = size;
    this.transport = transport;
    id = size.name() + "-" + start.toEpochMilli();
    var admin = new AdminClient(transport, adminToken);
    sourceToken =
        transport
            .execute(createSourceRequest(id, adminToken))
            .parseBody(JsonNode.class)
            .required("token")
            .asText();
    caseloadToken = admin.registerDevice(id, id);
    caseloadClient = new DeviceClient(transport, id, caseloadToken);

    List<Object> members = new ArrayList<>();
    List<Visit> visits = new ArrayList<>();
    List<Object> facts = new ArrayList<>(createChart(id, size.factCount() / 2));
    facts.addAll(createChart(getSecondIdentifier().patientId(), size.factCount() / 2));
    members.add(createMember(id, List.of(new Identifier(id, id), getSecondIdentifier())));
    for (int index = 0; index < size.caseloadCount(); index++) {
      String memberId = id + "-member-" + index;
      members.add(createMember(memberId, List.of(new Identifier(id, memberId))));
      visits.add(createVisit(memberId, id, memberId));
      facts.addAll(createChart(memberId, CASELOAD_FACT_COUNT));
    }
    for (int index = 0; index < size.deviceCount(); index++) {
      String deviceId = id + "-device-" + index;
      tokensByDeviceId.put(deviceId, admin.registerDevice(deviceId, deviceId));
      visits.add(createVisit(deviceId, deviceId, id));
    }
    admin.post("/v1/members", Map.of("members", members));
    admin.scheduleVisits(visits);
    facts.stream()
        .gather(Gatherers.windowFixed(ROWS_PER_REQUEST))
        .forEach(rows -> transport.execute(createFeedRequest("observations", rows)));
  }

  /** Returns the identifier that holds half of the large member's facts. */
  Identifier getSecondIdentifier() {
    return new Identifier(id, id + "-second");
  }

  /** Saves a result that is newer than all others, and so makes a new recommendation version. */
  void saveNewResult() {
    transport.execute(createFeedRequest("observations", List.of(createResult(id, Instant.now()))));
  }

  <T> List<T> createBatch(IntFunction<T> createRow) {
    return IntStream.range(0, size.batchSize()).mapToObj(createRow).toList();
  }

  static Request createSourceRequest(String sourceId, String adminToken) {
    return Request.of(
        "PUT", "/v1/sources/" + sourceId, adminToken, Map.of("kind", "clinic", "scope", "linked"));
  }

  Request createFeedRequest(String field, Object value) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("observations", List.of());
    body.put("watermark", Instant.now());
    body.put(field, value);
    return Request.of("POST", "/v1/sources/" + id + "/observations", sourceToken, body);
  }

  static Map<String, Object> createMember(String memberId, List<Identifier> identifiers) {
    return Map.of(
        "memberId", memberId,
        "name", "Test Member",
        "birthDate", "1948-03-05",
        "sex", "female",
        "identifiers", identifiers);
  }

  Visit createVisit(String visitId, String clinicianId, String memberId) {
    return new Visit(visitId, clinicianId, memberId, start.plus(Duration.ofDays(1)), false);
  }

  Map<String, Object> createResult(String patientId, Instant validFrom) {
    Map<String, Object> fact =
        createFact(patientId, "lab", "http://loinc.org", "33914-3", validFrom);
    fact.put("value", 15 + recordCount % 14);
    fact.put("unit", "mL/min/{1.73_m2}");
    return fact;
  }

  /** Returns a metformin order, and low eGFR results spread over the last year. */
  private List<Object> createChart(String patientId, int factCount) {
    List<Object> facts = new ArrayList<>();
    String rxNorm = "http://www.nlm.nih.gov/research/umls/rxnorm";
    facts.add(createFact(patientId, "medicationOrder", rxNorm, "860975", start));
    Duration interval = Duration.ofDays(365).dividedBy(factCount);
    while (facts.size() < factCount) {
      facts.add(createResult(patientId, start.minus(interval.multipliedBy(facts.size()))));
    }
    return facts;
  }

  private Map<String, Object> createFact(
      String patientId, String type, String system, String code, Instant validFrom) {
    return new LinkedHashMap<>(
        Map.of(
            "patientId", patientId,
            "recordId", "record-" + recordCount++,
            "revision", 1,
            "type", type,
            "system", system,
            "code", code,
            "validFrom", validFrom));
  }
}
