package com.cireda.ledger.cli.operations;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SignedPackage;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes, from several threads, the kinds of input whose handling engine version 3 changed. It uses
 * only requests that every release accepts, and ends with an exception when the node is killed.
 */
final class ReleasedLoad implements AutoCloseable {
  static final String SOURCE_ID = "load";
  private static final int MEMBERS_PER_READ = 10;

  private final ClusterFile cluster;
  private final HttpClient http;
  private final String sourceToken;
  private final FixtureFacts facts;
  private final int lastEarlierNumber;
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final ConcurrentSkipListSet<Instant> acknowledgedTimes = new ConcurrentSkipListSet<>();
  private final Queue<FixtureAnswer> answers = new ConcurrentLinkedQueue<>();

  ReleasedLoad(ClusterFile cluster, String sourceToken, Instant start, int lastEarlierNumber)
      throws IOException {
    this.lastEarlierNumber = lastEarlierNumber;
    this.cluster = cluster;
    this.sourceToken = sourceToken;
    http = FixtureAnswer.createHttpClient(cluster);
    facts = new FixtureFacts(start);
  }

  int getFinishedCount() {
    return finishedCount.get();
  }

  Instant getLastAcknowledgedTime() {
    return acknowledgedTimes.last();
  }

  /** Returns the answers that the node gave under load. */
  List<FixtureAnswer> listAnswers() {
    return List.copyOf(answers);
  }

  /** Selects the members that were being written at the kill, and those of the case itself. */
  boolean isRecentOrUnrelated(String memberId) {
    int number = parseNumber(memberId);
    return number == 0 || number > lastEarlierNumber + finishedCount.get() - 4;
  }

  /** Returns 0 for a member that this class did not enroll. */
  static int parseNumber(String memberId) {
    return memberId.matches("load-\\d+.*") ? Integer.parseInt(memberId.split("-", -1)[1]) : 0;
  }

  void writeUntilFailure() {
    while (true) {
      int number = lastEarlierNumber + startedCount.incrementAndGet();
      writeMemberHistory("load-" + number);
      if (number % MEMBERS_PER_READ == 0) {
        recordAnswers("load-" + number);
      }
      finishedCount.incrementAndGet();
    }
  }

  /** An action is undermined twice, and a split undoes a merge during which a death arrived. */
  private void writeMemberHistory(String memberId) {
    String otherId = memberId + "-other";
    post(
        "/v1/members",
        null,
        Map.of("members", List.of(createMember(memberId), createMember(otherId))));
    sendFacts(facts.createMetforminOrder(memberId), facts.createEgfr(memberId, 1, 24));
    acceptRecommendation(memberId);
    sendFacts(facts.createEgfr(memberId, 2, 26));
    post(
        "/v1/identity/merges",
        null,
        Map.of(
            "changeId",
            memberId + "-merge",
            "fromMemberId",
            otherId,
            "intoMemberId",
            memberId,
            "reason",
            "same person"));
    sendFacts(
        facts
            .createEgfrBuilder(otherId, "egfr-" + otherId, 1, 40)
            .validFrom(facts.start().toString().substring(0, 7))
            .build(),
        facts.createDiabetesClaim(otherId, "claim-" + otherId, 1));
    sendFacts(Observation.ofRetraction(memberId, "egfr-" + memberId, 3));
    var deceased = new HashMap<>(createMember(memberId));
    deceased.put("deceasedAt", "2026-03-05");
    post("/v1/members", null, Map.of("members", List.of(deceased)));
    post(
        "/v1/identity/splits",
        null,
        Map.of(
            "changeId",
            memberId + "-split",
            "memberId",
            memberId,
            "identifiers",
            List.of(new Identifier(SOURCE_ID, otherId)),
            "intoMemberId",
            otherId,
            "reason",
            "two people"));
  }

  private void recordAnswers(String memberId) {
    for (String resource : List.of("/facts?history=true&", "/recommendations?", "/actions?")) {
      String path = "/v1/members/" + memberId + resource + "asOf=" + getLastAcknowledgedTime();
      answers.add(new FixtureAnswer(path, null, null, 200, "", sendRequest(path, null, null)));
    }
  }

  private void acceptRecommendation(String memberId) {
    String token =
        post("/v1/devices", null, Map.of("deviceId", memberId, "clinicianId", memberId))
            .required("token")
            .asText();
    String visitStart = facts.start().plus(Duration.ofDays(1)).toString();
    var visit =
        Map.of(
            "visitId",
            memberId,
            "clinicianId",
            memberId,
            "memberId",
            memberId,
            "start",
            visitStart);
    post("/v1/visits", null, Map.of("visits", List.of(visit)));
    String syncPath = "/v1/devices/" + memberId + "/sync";
    MemberPackage shown =
        Json.MAPPER
            .convertValue(
                post(syncPath, token, Map.of()).requiredAt("/packages/0"), SignedPackage.class)
            .parsePayload();
    Recommendation item = shown.recommendations().getFirst();
    var action =
        Map.of(
            "sequence", 1,
            "memberId", memberId,
            "packageId", shown.packageId(),
            "recommendationId", item.recommendationId(),
            "recommendationVersion", item.version(),
            "kind", "accept",
            "occurredAt", facts.start().toString());
    post(syncPath, token, Map.of("actions", List.of(action), "packages", "none"));
  }

  private void sendFacts(Observation... rows) {
    post("/v1/sources/" + SOURCE_ID + "/observations", sourceToken, Map.of("observations", rows));
  }

  private JsonNode post(String path, String token, Object body) {
    JsonNode reply = sendRequest(path, token, Json.MAPPER.valueToTree(body));
    acknowledgedTimes.add(Instant.parse(reply.required("systemTime").asText()));
    return reply;
  }

  private JsonNode sendRequest(String path, String token, JsonNode body) {
    return new FixtureAnswer(path, token, body, 200, "", null).fetchActual(http, cluster);
  }

  private static Map<String, Object> createMember(String memberId) {
    return Map.of(
        "memberId",
        memberId,
        "name",
        "Patient " + memberId,
        "birthDate",
        "1960-01-02",
        "sex",
        "female",
        "identifiers",
        List.of(new Identifier(SOURCE_ID, memberId)));
  }

  @Override
  public void close() {
    http.close();
  }
}
