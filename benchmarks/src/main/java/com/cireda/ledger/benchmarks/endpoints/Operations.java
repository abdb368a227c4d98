package com.cireda.ledger.benchmarks.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Calls each endpoint on a fixture. Every round writes new data, so no write is a repeat. */
final class Operations {
  private static final int ACTIONS_PER_MEMBER = 10;
  private static final int MAX_ACTION_COUNT = 1_000;
  private static final int MAX_PATIENT_COUNT = 1_000;

  private final Fixture fixture;
  private final Timings timings;
  private final String adminToken;
  private final String id;
  private final String limit;
  private int roundCount;
  private long caseloadSequence;

  Operations(Fixture fixture, Timings timings, String adminToken) {
    this.fixture = fixture;
    this.timings = timings;
    this.adminToken = adminToken;
    id = fixture.id;
    limit = "limit=" + fixture.size.batchSize();
  }

  void runRound() {
    String roundId = id + "-round-" + ++roundCount;
    timeCaseloadSyncs();
    JsonNode payload = timeSharedMemberSyncs();
    timeMemberReads(payload);
    timeIdentityChanges(roundId);
    timeBatches(roundId);
    timePatients(roundId);
    timeTerminology();
    timeAdministration(roundId);
  }

  private void timeCaseloadSyncs() {
    JsonNode packages =
        timings
            .timeJsonRequest("Sync: download the caseload", createSync(id, List.of()))
            .required("packages");
    List<Action> actions = new ArrayList<>();
    while (actions.size() < Math.min(MAX_ACTION_COUNT, ACTIONS_PER_MEMBER * packages.size())) {
      JsonNode payload = parsePayload(packages.get(actions.size() % packages.size()));
      actions.add(createAction(++caseloadSequence, payload));
    }
    timings.timeJsonRequest("Sync: actions and the caseload", createSync(id, actions));
    List<Action> laterActions =
        actions.stream().map(action -> action.withSequence(++caseloadSequence)).toList();
    timings.timeRequests(
        "Sync: the same, compact",
        List.of(
            fixture.caseloadClient.createCompactSyncRequest(
                new SyncRequest(laterActions, List.of(), null), List.of())));
  }

  /** Returns the payload of a package of the large member. */
  private JsonNode timeSharedMemberSyncs() {
    List<String> deviceIds = List.copyOf(fixture.tokensByDeviceId.keySet());
    fixture.saveNewResult();
    timings.timeJsonRequest(
        "Sync: the member, right after a new fact", createSync(deviceIds.getFirst(), List.of()));
    List<Reply> replies =
        timings.timeRequests(
            "Sync: all its tablets download at once",
            deviceIds.stream().map(deviceId -> createSync(deviceId, List.of())).toList());
    List<JsonNode> payloads =
        replies.stream()
            .map(reply -> parsePayload(reply.parseBody(JsonNode.class).requiredAt("/packages/0")))
            .toList();
    timings.timeRequests(
        "Sync: all its tablets act at once",
        payloads.stream()
            .map(payload ->
                createSync(
                    payload.required("deviceId").asText(),
                    List.of(createAction(roundCount, payload))))
            .toList());
    return payloads.getFirst();
  }

  private void timeMemberReads(JsonNode payload) {
    String member = "/v1/members/" + id;
    timeGet("Member", member);
    timeGet("Member search", "/v1/members?" + limit);
    timeGet("Facts, one page", member + "/facts?" + limit);
    timeGet("Fact history, one page", member + "/facts?history=true&" + limit);
    timeGet(
        "Facts of an identifier", "/v1/sources/%s/patients/%s/facts?%s".formatted(id, id, limit));
    timeGet("Recommendations", member + "/recommendations");
    timeGet("Versions", member + "/recommendations/" + id + ":metformin-renal/versions");
    timeGet("Package as shown", member + "/packages/" + payload.required("packageId").asText());
    timeGet("Latest versions", member + "/versions");
    timeGet("Packages, one page", member + "/packages?" + limit);
    timeGet("Actions, one page", member + "/actions?" + limit);
    timeGet("Changes since enrolment", member + "/changes?from=" + fixture.start);
    timeGet("Audit of the member", "/v1/audit?memberId=" + id);
    timeGet("Audit, one page", "/v1/audit?" + limit);
    Map<String, String> context = Map.of("userId", "Practitioner/1", "patientId", id);
    timePost(
        "CDS Hooks cards",
        "/cds-services/cireda-recommendations",
        Map.of("hook", "patient-view", "hookInstance", id, "context", context));
  }

  private void timeIdentityChanges(String roundId) {
    Map<String, Object> split =
        Map.of(
            "changeId", roundId,
            "memberId", id,
            "identifiers", List.of(fixture.getSecondIdentifier()),
            "intoMemberId", roundId,
            "reason", "Benchmark");
    timePost("Split preview", "/v1/identity/splits/preview", split);
    timePost("Split", "/v1/identity/splits", split);
    timeGet("Trace", "/v1/identity/changes/" + roundId + "/trace");
    timePost(
        "Merge", "/v1/identity/merges", new Merge(roundId + "-merge", roundId, id, "Benchmark"));
    timeGet("Identity changes", "/v1/identity/changes?" + limit);
    timeGet("Duplicates, one page", "/v1/identity/duplicates?" + limit);
    timeGet("Review count", "/v1/reviews/count");
    timeGet("Reviews, one page", "/v1/reviews?" + limit);
    String reviewId =
        timeGet("Reviews of the member", "/v1/reviews?status=open&memberId=" + id)
            .requiredAt("/items/0/reviewId")
            .asText();
    timePost(
        "Resolve a review",
        Request.formatPath("/v1/reviews/%s/resolution", reviewId),
        Map.of("note", "Benchmark"));
  }

  private void timeBatches(String roundId) {
    List<Identifier> identifiers =
        fixture.createBatch(index -> new Identifier(id, roundId + "-" + index));
    List<String> memberIds = identifiers.stream().map(Identifier::patientId).toList();
    List<?> members =
        fixture.createBatch(
            index -> Fixture.createMember(memberIds.get(index), List.of(identifiers.get(index))));
    timePost("Enrol a batch", "/v1/members", Map.of("members", members));
    timePost("Look up a batch", "/v1/identity/lookups", Map.of("identifiers", identifiers));
    List<?> visits = memberIds.stream().map(each -> fixture.createVisit(each, each, each)).toList();
    timePost("Schedule a batch", "/v1/visits", Map.of("visits", visits));
    List<?> facts =
        memberIds.stream().map(each -> fixture.createResult(each, fixture.start)).toList();
    timeFeed("Save a batch of lab results", "observations", facts);
    List<?> items =
        memberIds.stream().map(each -> Map.of("quarantineId", each, "cause", "Benchmark")).toList();
    timeFeed("Quarantine a batch", "quarantine", items);
    String quarantine = "/v1/sources/" + id + "/quarantine";
    timeGet("Quarantine, one page", quarantine + "?" + limit);
    timePost(
        "Resolve a quarantined item",
        quarantine + "/" + memberIds.getFirst() + "/resolution",
        Map.of("reason", "Benchmark"));
    timeFeed("Resolve a quarantined batch", "resolve", memberIds.subList(1, memberIds.size()));
    timeFeed("Heartbeat", "watermark", Instant.now());
  }

  /** Uses the patients that {@link #timeBatches} enrolled. */
  private void timePatients(String roundId) {
    String source = "/v1/sources/" + id;
    List<?> patients =
        fixture
            .createBatch(index ->
                Map.of(
                    "patientId",
                    roundId + "-" + index,
                    "name",
                    "Test Member",
                    "birthDate",
                    "1948-03-05"))
            .subList(0, MAX_PATIENT_COUNT);
    timePost("Check 1,000 patients", source + "/patients", Map.of("patients", patients));
    timePost(
        "Merge by a source",
        source + "/identity-events",
        Map.of(
            "kind",
            "merge",
            "patientId",
            roundId + "-0",
            "otherPatientId",
            roundId + "-1",
            "occurredAt",
            Instant.now()));
    timeGet("Merged ids", source + "/patients/" + roundId + "-0/merged-ids");
    timeGet("Unlinked patients, one page", source + "/unlinked-patients?" + limit);
    timeGet("Quarantined facts, one page", source + "/quarantined-facts?" + limit);
    timeGet("Archived messages, one page", source + "/archived-messages?" + limit);
  }

  private void timeTerminology() {
    timeGet("Terminology", "/v1/terminology");
    timeGet("Unclassified codes", "/v1/sources/" + id + "/unclassified-codes");
  }

  /** Runs after all other rounds, because a new map has every member evaluated again. */
  void runCodeMapRound() {
    String path = "/v1/sources/" + id + "/code-map";
    String system = "urn:cireda:local:round-" + ++roundCount;
    List<?> mappings =
        fixture.createBatch(index ->
            Map.of(
                "system",
                system,
                "code",
                "c" + index,
                "targetSystem",
                "http://loinc.org",
                "targetCode",
                "2345-7"));
    timings.timeJsonRequest(
        "Replace a code map", Request.of("PUT", path, adminToken, Map.of("mappings", mappings)));
    timeGet("Code map", path);
  }

  private void timeAdministration(String roundId) {
    timings.timeJsonRequest("Register a source", Fixture.createSourceRequest(roundId, adminToken));
    timeGet("Source", "/v1/sources/" + id);
    timeGet("Devices, one page", "/v1/devices?" + limit);
    timeGet("Sources", "/v1/sources");
    timePost("Register a user", "/v1/users", Map.of("userId", roundId, "role", "auditor"));
    String deviceToken =
        timePost(
                "Register a device",
                "/v1/devices",
                Map.of("deviceId", roundId, "clinicianId", roundId))
            .required("token")
            .asText();
    Map<String, String> access = Map.of("memberId", id + "-member-0", "reason", "Benchmark");
    timings.timeJsonRequest(
        "Unscheduled access",
        Request.of("POST", "/v1/devices/" + roundId + "/access", deviceToken, access));
    timePost(
        "Revoke a token", "/v1/credentials/revocations", Map.of("kind", "device", "id", roundId));
    int generation = timeGet("Key set", "/.well-known/jwks.json").required("generation").asInt();
    timePost("Rotate the key", "/v1/admin/signing-keys", Map.of("generation", generation + 1));
    byte[] bundle =
        timeGet("Rules", "/v1/rules")
            .required("bundle")
            .asText()
            .replaceFirst("(id: metformin-renal\\s+version:) 1", "$1 2")
            .getBytes(UTF_8);
    timePost("Validate rules", "/v1/rules/validate", bundle);
    timePost("Preview a changed rule, one page", "/v1/rules/preview?" + limit, bundle);
    timeGet("Status", "/v1/status");
    timings.timeRequests("Metrics", List.of(Request.get("/metrics", null)));
  }

  private JsonNode timeGet(String operation, String path) {
    return timings.timeJsonRequest(operation, Request.get(path, adminToken));
  }

  private JsonNode timePost(String operation, String path, Object body) {
    return timings.timeJsonRequest(operation, Request.of("POST", path, adminToken, body));
  }

  private void timeFeed(String operation, String field, Object value) {
    timings.timeJsonRequest(operation, fixture.createFeedRequest(field, value));
  }

  private Request createSync(String deviceId, List<Action> actions) {
    String token = fixture.tokensByDeviceId.getOrDefault(deviceId, fixture.caseloadToken);
    return Request.of(
        "POST", "/v1/devices/" + deviceId + "/sync", token, Map.of("actions", actions));
  }

  private static JsonNode parsePayload(JsonNode signedPackage) {
    return Json.decode(signedPackage.required("payload").asText().getBytes(UTF_8), JsonNode.class);
  }

  private static Action createAction(long sequence, JsonNode payload) {
    JsonNode recommendation = payload.requiredAt("/recommendations/0");
    return new Action(
        sequence,
        payload.required("memberId").asText(),
        payload.required("packageId").asText(),
        recommendation.required("recommendationId").asText(),
        recommendation.required("version").asInt(),
        "accept",
        Instant.now(),
        null,
        null,
        null);
  }
}
