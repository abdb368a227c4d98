package com.cireda.ledger.client;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Resolves, checks and merges the patients of one source, with its token or a steward's. */
public final class PatientClient {
  public static final int MAX_STATEMENT_COUNT = 1000;

  private record Outcomes(List<PatientStatement.Outcome> patients) {}

  private final AdminClient api;
  private final String sourcePath;
  private final Map<String, String> delegationFields;

  public PatientClient(Transport transport, String sourceId, String token) {
    this(transport, sourceId, token, token);
  }

  /** Writes with {@code token}, but only while {@code sourceToken} is valid too. */
  public PatientClient(Transport transport, String sourceId, String token, String sourceToken) {
    delegationFields = token.equals(sourceToken) ? Map.of() : Map.of("sourceToken", sourceToken);
    api = new AdminClient(transport, token);
    sourcePath = Request.formatPath("/v1/sources/%s", sourceId);
  }

  /** Returns one outcome per statement. */
  public List<PatientStatement.Outcome> registerPatients(
      List<PatientStatement> statements, boolean enroll, boolean confirm) {
    return Json.MAPPER
        .convertValue(
            postForSource(
                "/patients", Map.of("patients", statements, "enroll", enroll, "confirm", confirm)),
            Outcomes.class)
        .patients();
  }

  /** Returns whether the ledger changed. {@code kind} is merge, rename, link or unlink. */
  public boolean sendIdentityEvent(
      String kind, String patientId, String otherPatientId, Instant occurredAt, boolean enroll) {
    return sendIdentityEvent(kind, patientId, otherPatientId, occurredAt, enroll, "");
  }

  /** {@code eventId} tells a new event from a repeat with the same kind and time. */
  public boolean sendIdentityEvent(
      String kind,
      String patientId,
      String otherPatientId,
      Instant occurredAt,
      boolean enroll,
      String eventId) {
    return sendIdentityEvent(kind, patientId, otherPatientId, occurredAt, enroll, eventId, false);
  }

  /** {@code isLocalTime} states that {@code occurredAt} was read in the source's time zone. */
  public boolean sendIdentityEvent(
      String kind,
      String patientId,
      String otherPatientId,
      Instant occurredAt,
      boolean enroll,
      String eventId,
      boolean isLocalTime) {
    return postForSource(
            "/identity-events",
            Map.of(
                "kind",
                kind,
                "patientId",
                patientId,
                "otherPatientId",
                otherPatientId,
                "occurredAt",
                occurredAt,
                "localTime",
                isLocalTime,
                "eventId",
                eventId,
                "enroll",
                enroll))
        .required("changed")
        .asBoolean();
  }

  public List<String> listMergedIds(String patientId) {
    return readMergedIds(patientId, "");
  }

  /** Returns the ids that were merged before {@code deletion}, also if it is a repeated one. */
  public List<String> listMergedIds(Observation deletion, Instant occurredAt) {
    return readMergedIds(
        deletion.patientId(),
        Request.formatPath(
            "?recordId=%s&revision=%s&occurredAt=%s",
            deletion.recordId(), deletion.revision(), occurredAt));
  }

  private JsonNode postForSource(String path, Map<String, Object> fields) {
    var body = new HashMap<>(fields);
    body.putAll(delegationFields);
    return api.post(sourcePath + path, body);
  }

  private List<String> readMergedIds(String patientId, String query) {
    return api.get(sourcePath + Request.formatPath("/patients/%s/merged-ids", patientId) + query)
        .required("patientIds")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }
}
