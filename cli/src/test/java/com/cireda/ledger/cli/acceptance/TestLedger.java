package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.checker.CheckReport;
import com.cireda.ledger.simulator.checker.Checker;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.population.PopulationSize;
import com.cireda.ledger.simulator.population.PopulationSpec;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * One test's part of the shared cluster. Its sources have scope {@code linked}, so they count only
 * for its own members. Every request is recorded, and the checker runs after the test.
 */
final class TestLedger implements BeforeEachCallback, AfterEachCallback {
  static final List<String> KINDS = List.of("lab", "pharmacy", "clinic", "claims", "adt", "home");

  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  private final String prefix = "t" + TEST_COUNT.incrementAndGet() + "-";
  private final Map<String, FeedClient> feeds = new HashMap<>();
  private SharedCluster cluster;
  private ClusterFile clusterFile;
  private RecordedTransport transport;
  private AdminClient admin;
  private boolean isModelled = true;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    cluster = SharedCluster.getRunning(context);
    clusterFile = cluster.readClusterFile();
    transport =
        new RecordedTransport(clusterFile, clusterFile.toTransportOptions(), getHistoryDirectory());
    admin = new AdminClient(getTransport(), clusterFile.adminToken());
    for (String kind : KINDS) {
      String token = admin.putSource(toId(kind), new Source(kind, null, "linked", null));
      feeds.put(kind, new FeedClient(getTransport(), toId(kind), token));
    }
    sendWatermarks(KINDS);
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    transport.close();
    if (isModelled && context.getExecutionException().isEmpty()) {
      try (var observer = new ClusterObserver(clusterFile)) {
        // The tests enroll their own members, so the smallest population will do.
        var population =
            new Population(
                new PopulationSpec(0, 0, new PopulationSize(KINDS.size(), 2, 1, 0, 0, 0, 0)));
        CheckReport report =
            Checker.checkHistory(getHistoryDirectory(), population, Instant.EPOCH, observer);
        if (report.violationCount() > 0) {
          PathUtils.copyDirectory(
              getHistoryDirectory(),
              Files.createTempDirectory(Path.of("target"), toId("history-")));
        }
        assertThat(report.violations()).as("violations in target/%s*", toId("history-")).isEmpty();
      }
    }
  }

  /** Skips the checker, for a test with requests that its model or the history does not cover. */
  void skipChecker() {
    isModelled = false;
  }

  SharedCluster getCluster() {
    return cluster;
  }

  ClusterFile getClusterFile() {
    return clusterFile;
  }

  Transport getTransport() {
    return transport.getTransport();
  }

  RecordedTransport getRecordedTransport() {
    return transport;
  }

  AdminClient getAdmin() {
    return admin;
  }

  FeedClient getFeed(String kind) {
    return feeds.get(kind);
  }

  /** Returns {@code name} as an id that no other test uses. */
  String toId(String name) {
    return prefix + name;
  }

  Instant readTime() {
    return Instant.parse(admin.get("/v1/sources").required("asOf").asText());
  }

  /** Enrolls a 70-year-old whom every source knows as each of {@code patientIds}. */
  String enrollMember(String... patientIds) {
    Member member = createMember(patientIds);
    admin.enrollMembers(List.of(member));
    return member.memberId();
  }

  Member createMember(String... patientIds) {
    return new Member(
        toId(patientIds[0]),
        "Patient " + patientIds[0],
        LocalDate.now(ZoneOffset.UTC).minusYears(70).toString(),
        "female",
        null,
        Stream.of(patientIds).flatMap(patientId -> listIdentifiers(patientId).stream()).toList());
  }

  List<Identifier> listIdentifiers(String patientId) {
    return KINDS.stream().map(kind -> new Identifier(toId(kind), patientId)).toList();
  }

  /** Enrolls a member on metformin whose record {@code egfr} makes metformin-renal critical. */
  String enrollMemberWithAlert(String patientId) {
    String memberId = enrollMember(patientId);
    Facts facts = createFacts(patientId);
    sendFacts("clinic", facts.createOrder(Facts.METFORMIN));
    sendFacts("lab", facts.createEgfr(1, 24));
    return memberId;
  }

  Facts createFacts(String patientId) {
    return new Facts(patientId, readTime());
  }

  Instant sendFacts(String kind, Observation... observations) {
    return getFeed(kind).sendBatch(ObservationBatch.of(List.of(observations), null));
  }

  void sendWatermarks(List<String> kinds) {
    Instant now = readTime();
    kinds.forEach(kind -> getFeed(kind).sendWatermark(now));
  }

  /** Advances the clock, after which every source is complete except {@code silentKinds}. */
  void advanceClock(Duration duration, String... silentKinds) {
    admin.advanceClock(duration);
    sendWatermarks(KINDS.stream().filter(kind -> !List.of(silentKinds).contains(kind)).toList());
  }

  Instant splitMember(String memberId, String patientId) {
    return admin.splitMember(
        new Split(
            toId("split"), memberId, listIdentifiers(patientId), toId(patientId), "two people"));
  }

  /** Registers a device whose clinician visits {@code memberIds} within the next 72 hours. */
  TestDevice createDevice(String name, String... memberIds) {
    String deviceId = toId(name);
    String token = admin.registerDevice(deviceId, deviceId);
    scheduleVisits(deviceId, List.of(memberIds));
    return new TestDevice(getTransport(), deviceId, token);
  }

  void scheduleVisits(String clinicianId, List<String> memberIds) {
    Instant start = readTime().plus(Duration.ofHours(70));
    admin.scheduleVisits(
        memberIds.stream()
            .map(memberId -> new Visit(clinicianId + memberId, clinicianId, memberId, start, false))
            .toList());
  }

  /** Reads a member's {@code facts}, {@code actions} or {@code recommendations}, now if null. */
  List<JsonNode> readList(String memberId, String resource, Instant asOf) {
    return admin.getAllPages(
        "/v1/members/" + memberId + "/" + resource + (asOf == null ? "" : "?asOf=" + asOf),
        resource);
  }

  /** Reads {@code path} from one node, retrying while that node cannot serve. */
  JsonNode readFromNode(ClusterFile.Node node, String path) {
    Request request = Request.get(path, clusterFile.adminToken());
    return new Polling(Duration.ofMillis(100), Duration.ofMinutes(2))
        .waitForValue(
            node.id() + " serves " + path,
            () -> getTransport().sendOnce(request, node.url()).join(),
            attempt -> attempt.reply() != null && attempt.reply().status() < 429)
        .reply()
        .requireSuccess()
        .parseBody(JsonNode.class);
  }

  private Path getHistoryDirectory() {
    return cluster.getDirectory().resolve(toId("history"));
  }
}
