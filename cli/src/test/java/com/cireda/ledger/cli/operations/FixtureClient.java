package com.cireda.ledger.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.tablet.TabletStorage;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends the requests of {@link FixtureWorkload}, and records those that become answers. */
final class FixtureClient {
  private final Transport transport;
  private final ClusterFile cluster;
  private final HttpClient http;
  private final AdminClient admin;
  private final Map<String, String> tokensById = new HashMap<>();
  private final Map<String, Long> lastSequences = new HashMap<>();
  private final List<FixtureAnswer> answers = new ArrayList<>();

  FixtureClient(Transport transport, ClusterFile cluster) throws IOException {
    this.transport = transport;
    this.cluster = cluster;
    http = FixtureAnswer.createHttpClient(cluster);
    admin = new AdminClient(transport, cluster.adminToken());
  }

  AdminClient getAdmin() {
    return admin;
  }

  Instant readSystemTime() {
    return Instant.parse(admin.get("/v1/sources").required("asOf").asText());
  }

  String readMetrics() {
    return new String(transport.execute(Request.get("/metrics", null)).decodeBody(), UTF_8);
  }

  void putSource(String sourceId, Source source) {
    tokensById.put(sourceId, admin.putSource(sourceId, source));
  }

  void registerDevice(String deviceId, String clinicianId) {
    tokensById.put(deviceId, admin.registerDevice(deviceId, clinicianId));
  }

  void sendAsAdmin(String method, String path, Object body) {
    transport.execute(Request.of(method, path, cluster.adminToken(), body));
  }

  JsonNode post(String path, String token, Object body) {
    return transport.execute(Request.of("POST", path, token, body)).parseBody(JsonNode.class);
  }

  /** Posts {@code body} with the token of a source or device. */
  JsonNode postAs(String id, String path, Object body) {
    return post(path, tokensById.get(id), body);
  }

  void recordPostAs(String id, String path, Object body) {
    recordAnswer(path, tokensById.get(id), body, 200, "");
  }

  void sendBatch(String sourceId, ObservationBatch batch) {
    postAs(sourceId, formatBatchPath(sourceId), batch);
  }

  void sendFacts(String sourceId, Observation... facts) {
    sendBatch(sourceId, ObservationBatch.of(List.of(facts), null));
  }

  void recordFacts(String sourceId, Observation... facts) {
    var batch = ObservationBatch.of(List.of(facts), null);
    recordPostAs(sourceId, formatBatchPath(sourceId), batch);
  }

  List<MemberPackage> downloadPackages(String deviceId, List<MemberPackage> heldPackages) {
    List<SyncRequest.Held> held =
        heldPackages.stream()
            .map(shown -> new SyncRequest.Held(shown.memberId(), shown.packageId()))
            .toList();
    return sendSync(deviceId, new SyncRequest(List.of(), held, null)).packages().stream()
        .map(SignedPackage::parsePayload)
        .toList();
  }

  SyncReply sendSync(String deviceId, SyncRequest request) {
    return new DeviceClient(transport, deviceId, tokensById.get(deviceId))
        .sendSync(request)
        .parseBody(SyncReply.class);
  }

  Tablet createTablet(String deviceId) {
    return createTablet(deviceId, new MemoryTabletStorage());
  }

  Tablet createTablet(String deviceId, TabletStorage storage) {
    return new Tablet(
        new DeviceClient(transport, deviceId, tokensById.get(deviceId)),
        storage,
        InstantSource.system());
  }

  void sendUpload(String deviceId, List<Action> actions) {
    sendSync(deviceId, createUpload(deviceId, actions));
  }

  /** A resend must return the same verdicts. */
  void recordUpload(String deviceId, List<Action> actions) {
    String path = "/v1/devices/" + deviceId + "/sync";
    recordAnswer(path, tokensById.get(deviceId), createUpload(deviceId, actions), 200, "/results");
  }

  /** Gives {@code actions} the device's next sequence numbers. */
  private SyncRequest createUpload(String deviceId, List<Action> actions) {
    List<Action> numbered = new ArrayList<>();
    for (Action action : actions) {
      numbered.add(action.withSequence(lastSequences.merge(deviceId, 1L, Long::sum)));
    }
    return new SyncRequest(numbered, List.of(), "none");
  }

  void recordRead(String path) {
    recordAnswer(path, null, null, 200, "");
  }

  void recordAnswer(String path, String token, Object body, int status, String pointer) {
    JsonNode json = body == null ? null : Json.MAPPER.valueToTree(body);
    JsonNode reply =
        new FixtureAnswer(path, token, json, status, pointer, null).fetchActual(http, cluster);
    answers.add(new FixtureAnswer(path, token, json, status, pointer, reply));
  }

  /** Records the admin's request unless it is refused with a 4xx status. */
  void recordIfAccepted(String path, Object body) {
    JsonNode json = body == null ? null : Json.MAPPER.valueToTree(body);
    HttpResponse<byte[]> reply =
        new FixtureAnswer(path, null, json, 200, "", null).sendRequest(http, cluster);
    if (reply.statusCode() / 100 != 4) {
      assertThat(reply.statusCode()).as(path).isEqualTo(200);
      answers.add(
          new FixtureAnswer(path, null, json, 200, "", Json.decode(reply.body(), JsonNode.class)));
    }
  }

  List<FixtureAnswer> drainAnswers() {
    List<FixtureAnswer> drained = List.copyOf(answers);
    answers.clear();
    return drained;
  }

  List<FixtureAnswer> drainAnswersWithoutTimes() {
    answers.forEach(answer -> removeSystemTimes(answer.expected()));
    return drainAnswers();
  }

  private static void removeSystemTimes(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.remove(List.of("systemTime", "asOf"));
    }
    node.forEach(FixtureClient::removeSystemTimes);
  }

  private static String formatBatchPath(String sourceId) {
    return "/v1/sources/" + sourceId + "/observations";
  }
}
