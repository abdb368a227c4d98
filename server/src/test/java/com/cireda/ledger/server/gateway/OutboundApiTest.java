package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestNode.Resolver.class)
class OutboundApiTest {
  private record Delivery(String id, String timestamp, String signature, String body) {}

  private final TestNode node;
  private final String startTime;
  private final TestPatient patient;
  private final TestTablet tablet;

  OutboundApiTest(TestNode node) {
    this.node = node;
    startTime = node.getSystemTime();
    patient = new TestPatient(node, "outbound-" + UUID.randomUUID());
    tablet = new TestTablet(node, patient);
  }

  /** Calls each operation, for {@link ApiContractTest}. */
  static void callOperations(TestNode node, String memberId) {
    node.send(
        "PUT",
        "/v1/subscriptions/contract",
        ADMIN,
        "{\"url\": \"" + node.config.node().toUrl() + "\"}");
    Stream.of(
            "subscriptions",
            "events",
            "recommendations",
            "reports/decisions",
            "members/" + memberId + "/export")
        .forEach(path -> node.get("/v1/" + path, ADMIN));
    node.send("DELETE", "/v1/subscriptions/contract", ADMIN, null);
  }

  @Test
  void aCorrectionFollowsItsTaskAtAnyPageSize() {
    acceptAndCorrect();
    String uri = "/v1/events?sourceId=" + patient.labId + "&since=" + startTime;

    List<JsonNode> events = listOwnItems(uri, "events");

    assertThat(events)
        .map(event -> event.get("type").asText())
        .containsExactly(
            "recommendation.issued",
            "action.applied",
            "recommendation.withdrawn",
            "action.undermined",
            "action.conflict");
    assertThat(events.get(1).at("/task/for/identifier/value").asText()).isEqualTo(patient.memberId);
    assertThat(events.get(3).at("/task/id")).isEqualTo(events.get(1).get("actionId"));
    assertThat(events)
        .map(event -> event.at("/task/status").asText())
        .containsExactly("", "requested", "", "on-hold", "");
    assertThat(listOwnItems(uri + "&limit=1", "events")).isEqualTo(events);
    node.send("GET", "/v1/events?after=ffffffffffffffff-0", ADMIN, null)
        .assertProblem(400, "invalidRequest");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterDismissalCancelsTheTask(boolean isInSameSync) {
    JsonNode payload = tablet.downloadPayload();
    var actions = new ArrayList<>(List.of(patient.formatAcceptance(1, payload)));
    if (!isInSameSync) {
      tablet.sendSync("{'actions': %s}".formatted(actions));
      actions.clear();
    }
    for (int sequence = 2; sequence <= 3; sequence++) {
      actions.add(patient.formatAcceptance(sequence, payload).replace("accept", "dismiss"));
    }
    tablet.sendSync("{'actions': %s}".formatted(actions));

    List<JsonNode> events =
        listOwnItems(
            "/v1/events?types=action.applied&sourceId=" + patient.labId + "&since=" + startTime,
            "events");

    assertThat(events)
        .map(event -> event.at("/task/status").asText())
        .containsExactly("requested", "cancelled", "");
    assertThat(events.get(1).at("/task/id")).isEqualTo(events.getFirst().get("actionId"));
  }

  /** Each step is a decision, a new result, or a correction of the first one. */
  @ParameterizedTest
  @CsvSource({
    "accept accept dismiss, cancelled cancelled",
    "accept accept, cancelled requested",
    "accept result dismiss, cancelled",
    "accept result result accept, cancelled requested",
    "accept dismiss correction, cancelled",
    "accept accept correction, cancelled on-hold",
    "accept normal result dismiss, requested"
  })
  void onlyTheLastAcceptanceHasAnOpenTask(String steps, String expectedStatuses) {
    int resultCount = 0;
    int sequence = 0;
    for (String step : steps.split(" ", -1)) {
      JsonNode payload = tablet.downloadPayload();
      switch (step) {
        case "result", "normal" ->
            patient.reportEgfr(
                "later-" + ++resultCount, 1, step.equals("normal") ? 90 : 20, node.getSystemTime());
        case "correction" -> patient.reportEgfr(2, 19);
        default ->
            tablet.sendSync(
                "{'actions': [%s]}"
                    .formatted(
                        patient.formatAcceptance(++sequence, payload).replace("accept", step)));
      }
      tablet.sendSync("{}");
    }

    var statusesById = new LinkedHashMap<String, String>();
    for (JsonNode event :
        listOwnItems("/v1/events?sourceId=" + patient.labId + "&since=" + startTime, "events")) {
      for (JsonNode task : List.of(event.path("replacedTask"), event.path("task"))) {
        if (!task.isMissingNode()) {
          statusesById.put(task.get("id").asText(), task.get("status").asText());
        }
      }
    }
    assertThat(statusesById.values()).containsExactly(expectedStatuses.split(" ", -1));
  }

  @Test
  void aSplitsWithdrawalNamesThePatientIdThatMoved() {
    tablet.downloadPayload();
    node.post(
        "/v1/identity/splits",
        ADMIN,
        """
        {'changeId': 'ID', 'memberId': 'ID', 'intoMemberId': 'ID-b', 'reason': 'Another person',
         'identifiers': [{'sourceId': 'ID-lab', 'patientId': 'ID'}]}
        """
            .replace("ID", patient.memberId));

    assertThat(
            listOwnItems(
                "/v1/events?types=recommendation.withdrawn&sourceId=%s&since=%s"
                    .formatted(patient.labId, startTime),
                "events"))
        .map(event -> event.at("/patientIds/0").asText())
        .containsExactly(patient.memberId);
  }

  @Test
  void aReplayOfWebhooksIsInTheMembersTrail() throws Exception {
    var paths = new CopyOnWriteArrayList<String>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          paths.add(exchange.getRequestURI().getPath());
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    receiver.start();
    tablet.sendAcceptance(1, tablet.downloadPayload());
    try {
      for (String path : List.of("/first", "/second")) {
        String body =
            "{\"url\": \"http://127.0.0.1:%d%s\", \"since\": \"%s\", \"types\": [\"action.applied\"]}"
                .formatted(receiver.getAddress().getPort(), path, startTime);
        String since =
            node.send("PUT", "/v1/subscriptions/replay", ADMIN, body).getText("/systemTime");
        new Polling(Duration.ofMillis(50), Duration.ofMinutes(1))
            .waitUntil("a delivery to " + path, () -> paths.contains(path));

        assertThat(
                node.get("/v1/audit?memberId=" + patient.memberId + "&since=" + since, ADMIN)
                    .listTexts("/records", "operation"))
            .as(path)
            .contains("deliverEvents:replay");
      }
    } finally {
      node.send("DELETE", "/v1/subscriptions/replay", ADMIN, null);
      receiver.stop(0);
    }
  }

  @Test
  void aPageOfEventsCountsItsPatientIds() {
    String identifiers =
        IntStream.range(0, 999)
            .mapToObj(index ->
                "{'sourceId': '%s', 'patientId': '%0120d'}".formatted(patient.labId, index))
            .collect(Collectors.joining(", "));
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': '%s', 'identifiers': [%s]}]}"
            .formatted(patient.memberId, identifiers));
    JsonNode payload = tablet.downloadPayload();
    String since = node.getSystemTime();
    tablet.sendSync(
        IntStream.rangeClosed(1, 40)
            .mapToObj(sequence -> patient.formatAcceptance(sequence, payload))
            .collect(Collectors.joining(", ", "{'actions': [", "]}")));

    assertThat(
            node.sendUnchecked(
                    "GET", "/v1/events?sourceId=" + patient.labId + "&since=" + since, ADMIN, null)
                .json()
                .get("events"))
        .hasSizeBetween(1, 20);
  }

  @Test
  void aWebhookIsRetriedInOrderBesideADeadReceiver() throws Exception {
    var deliveries = new CopyOnWriteArrayList<Delivery>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext("/dead", _ -> {});
    receiver.createContext(
        "/flaky",
        exchange -> {
          var headers = exchange.getRequestHeaders();
          deliveries.add(
              new Delivery(
                  headers.getFirst("webhook-id"),
                  headers.getFirst("webhook-timestamp"),
                  headers.getFirst("webhook-signature"),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
          exchange.sendResponseHeaders(deliveries.size() == 2 ? 500 : 204, -1);
          exchange.close();
        });
    receiver.start();
    try {
      putSubscription("dead", receiver);
      String secret = putSubscription("flaky", receiver);
      assertThat(putSubscription("flaky", receiver)).isEqualTo(secret);
      acceptAndCorrect();
      new Polling(Duration.ofMillis(50), Duration.ofMinutes(1))
          .waitUntil("four deliveries", () -> deliveries.size() >= 4);

      assertThat(deliveries)
          .map(delivery -> TestNode.parseJson(delivery.body()).at("/data/type").asText())
          .containsExactly(
              "action.applied", "action.undermined", "action.undermined", "action.conflict");
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(
          new SecretKeySpec(
              Base64.getDecoder().decode(secret.substring("whsec_".length())), mac.getAlgorithm()));
      assertThat(deliveries)
          .allSatisfy(delivery ->
              assertThat(delivery.signature())
                  .isEqualTo(
                      "v1,"
                          + Base64.getEncoder()
                              .encodeToString(
                                  mac.doFinal(
                                      String.join(
                                              ".",
                                              delivery.id(),
                                              delivery.timestamp(),
                                              delivery.body())
                                          .getBytes(UTF_8)))));
      assertThat(node.get("/metrics", ADMIN).http().body())
          .containsPattern("cireda_subscription_lag_seconds\\{subscription=\"dead\"} [0.]*[1-9]");
    } finally {
      Stream.of("dead", "flaky")
          .forEach(id -> node.send("DELETE", "/v1/subscriptions/" + id, ADMIN, null));
      receiver.stop(0);
    }
  }

  @Test
  void aRefusedEventIsNamedAndCanBeSkipped() throws Exception {
    var eventIds = new CopyOnWriteArrayList<String>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/strict",
        exchange -> {
          eventIds.addIfAbsent(exchange.getRequestHeaders().getFirst("webhook-id"));
          exchange.sendResponseHeaders(eventIds.size() == 1 ? 422 : 204, -1);
          exchange.close();
        });
    receiver.start();
    try {
      putSubscription("strict", receiver);
      acceptAndCorrect();
      var polling = new Polling(Duration.ofMillis(50), Duration.ofMinutes(1));
      polling.waitUntil(
          "the refusal is named",
          () ->
              node.get("/v1/subscriptions", ADMIN)
                  .listTexts("/subscriptions", "refusedStatus")
                  .contains("422"));
      assertThat(node.get("/v1/subscriptions", ADMIN).listTexts("/subscriptions", "refusedEventId"))
          .contains(eventIds.getFirst());

      node.send(
          "PUT",
          "/v1/subscriptions/strict",
          ADMIN,
          "{\"url\": \"http://127.0.0.1:%d/strict\", \"skipEventId\": \"%s\"}"
              .formatted(receiver.getAddress().getPort(), eventIds.getFirst()));

      polling.waitUntil("a later event", () -> eventIds.size() > 1);
    } finally {
      node.send("DELETE", "/v1/subscriptions/strict", ADMIN, null);
      receiver.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"merge", "rename"})
  void aTaskNamesTheIdThatItsSourceStillUses(String kind) {
    String currentId = patient.memberId + "-current";
    node.post(
        "/v1/sources/" + patient.labId + "/identity-events",
        node.get("/v1/sources/" + patient.labId + "/token", ADMIN).getText("/token"),
        "{'kind': '%s', 'patientId': '%s', 'otherPatientId': '%s', 'occurredAt': '%s'}"
            .formatted(kind, currentId, patient.memberId, startTime));
    tablet.sendAcceptance(1, tablet.downloadPayload());

    JsonNode event =
        listOwnItems(
                "/v1/events?types=action.applied&sourceId=" + patient.labId + "&since=" + startTime,
                "events")
            .getFirst();

    assertThat(event.at("/task/for/identifier/value").asText()).isEqualTo(currentId);
    assertThat(event.get("patientIds"))
        .map(JsonNode::asText)
        .containsExactly(currentId, patient.memberId);
  }

  @Test
  void anAlertIsDeliveredOnlyOnceADeviceHoldsIt() {
    String uri = "/v1/recommendations?severity=critical&disposition=open&delivered=false&limit=2";
    JsonNode payload = tablet.downloadPayload();
    String earlierUri = uri + "&asOf=" + node.getSystemTime();
    List<JsonNode> undelivered = listOwnItems(earlierUri, "recommendations");
    assertThat(undelivered).hasSize(1);

    tablet.sendSync(
        "{'held': [{'memberId': '%s', 'packageId': %s}]}"
            .formatted(patient.memberId, payload.get("packageId")));

    assertThat(listOwnItems(uri, "recommendations")).isEmpty();
    assertThat(listOwnItems("/v1/recommendations?delivered=true", "recommendations")).hasSize(1);
    assertThat(listOwnItems(earlierUri, "recommendations")).isEqualTo(undelivered);
  }

  @Test
  void aScheduleNamesTheCliniciansWhoHaveNoDevice() {
    String visits =
        "{'visits': [{'visitId': '%s', 'clinicianId': '%%s', 'memberId': '%1$s', 'start': '%s'}]}"
            .formatted(patient.memberId, startTime);
    String otherCase = patient.memberId.toUpperCase(Locale.ROOT);

    assertThat(
            node.post("/v1/visits", ADMIN, visits.formatted(otherCase))
                .getText("/clinicianIdsWithoutDevice/0"))
        .isEqualTo(otherCase);
    node.putDevice(otherCase, otherCase);
    assertThat(
            node.post("/v1/visits", ADMIN, visits.formatted(otherCase))
                .json()
                .has("clinicianIdsWithoutDevice"))
        .isFalse();
  }

  @Test
  void exportsHistoryAndCountsDecisions() {
    acceptAndCorrect();

    Response export = node.get("/v1/members/" + patient.memberId + "/export", ADMIN);

    assertThat(export.listTexts("/facts", "effective")).containsExactly("true", "false", "true");
    assertThat(export.listTexts("/versions", "standing")).containsExactly("false");
    assertThat(export.listTexts("/actions", "outcome")).containsExactly("applied", "conflict");
    assertThat(
            node.get("/v1/reports/decisions?format=csv&period=month&timeZone=Asia/Kolkata", ADMIN)
                .http()
                .body())
        .startsWith("period,ruleId,accepted,")
        .containsPattern("-01,metformin-renal,[1-9]");
    node.send("GET", "/v1/reports/decisions?from=2001-01-01", ADMIN, null)
        .assertProblem(400, "invalidRequest");
  }

  private void acceptAndCorrect() {
    JsonNode payload = tablet.downloadPayload();
    tablet.sendAcceptance(1, payload);
    patient.reportEgfr(2, 90);
    tablet.downloadPayload();
    tablet.sendAcceptance(2, payload);
  }

  /** Returns the secret. */
  private String putSubscription(String id, HttpServer receiver) {
    String body =
        "{'url': 'http://127.0.0.1:%s/%s', 'types': ['action.applied', 'action.undermined', 'action.conflict']}"
            .formatted(receiver.getAddress().getPort(), id);
    return node.send("PUT", "/v1/subscriptions/" + id, ADMIN, body.replace('\'', '"'))
        .getText("/secret");
  }

  private List<JsonNode> listOwnItems(String firstUri, String name) {
    var items = new ArrayList<JsonNode>();
    for (String uri = firstUri; !uri.isEmpty(); ) {
      JsonNode page = node.get(uri, ADMIN).json();
      page.get(name)
          .valueStream()
          .filter(item -> item.get("memberId").asText().equals(patient.memberId))
          .forEach(items::add);
      uri = page.path("next").asText();
    }
    return items;
  }
}
