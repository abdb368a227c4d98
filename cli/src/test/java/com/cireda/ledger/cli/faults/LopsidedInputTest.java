package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Legal input of extreme shapes on three nodes with 1 GiB heaps, while another tablet syncs. */
@Order(SharedCluster.BEFORE_START)
@Tag("slow")
class LopsidedInputTest {
  private static final long SEED = Long.getLong("lopsided.seed", 1);
  private static final int RANDOM_STEP_COUNT = 150;

  private static TemporaryCluster cluster;
  private static ClusterProcesses processes;
  private static Transport transport;
  private static RecordingClient client;

  private final AtomicBoolean isRunning = new AtomicBoolean(true);
  private final TaskGroup tasks = new TaskGroup();
  private LopsidedFeed feed;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TemporaryCluster(JavaProcesses::createBuilder);
    processes = new ClusterProcesses(LopsidedInputTest::createProcess, cluster.getDirectory());
    processes.createCluster(
        List.of(
            "--base-port=" + processes.reserveBasePort(),
            "--heap-mib=1024",
            "--memory-budget-mib=512"));
    ClusterFile file = ClusterFile.read(cluster.getDirectory());
    transport = new Transport(file.toTransportOptions());
    client = new RecordingClient(transport, file, new Random(SEED));
  }

  /** These nodes compute for minutes, so they get the optimizing compiler, as in production. */
  static ProcessBuilder createProcess(List<String> jvmOptions, List<String> arguments)
      throws IOException {
    ProcessBuilder builder = JavaProcesses.createBuilder(jvmOptions, arguments);
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    return builder;
  }

  @AfterAll
  static void stopCluster() throws IOException {
    transport.close();
    if (listExitedNodes().isEmpty()) {
      cluster.deleteOnClose();
    }
    cluster.close();
    processes.close();
  }

  @BeforeEach
  void startOtherTablet(TestInfo test) {
    String name = test.getTestMethod().orElseThrow().getName();
    feed = new LopsidedFeed(client, name, name.startsWith("prefix") ? "claims" : "clinic");
    LopsidedFeed.Tablet other =
        new LopsidedFeed(client, name + "-other", "clinic").createTablet("a");
    tasks.startTask(() -> {
      long maxNanos = 0;
      int syncCount = 0;
      for (; isRunning.get(); syncCount++) {
        long startNanos = System.nanoTime();
        assertThat(other.uploadActions(1, "")).isEqualTo("applied");
        maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
        Thread.sleep(50);
      }
      System.out.printf(
          "%s: %d other syncs, the slowest in %d ms%n", name, syncCount, maxNanos / 1_000_000);
    });
  }

  @AfterEach
  void assertNodesServe() throws Exception {
    isRunning.set(false);
    try (tasks) {
      assertThat(listExitedNodes()).isEmpty();
      tasks.awaitAll();
    }
  }

  @Test
  void redeliveredBatch() {
    feed.enrollMember("a", "First");
    String display = "d".repeat(1400);
    for (int copy = 0; copy < 35; copy++) {
      feed.sendRows(10_000, index -> feed.createWeight("a", "w" + index, 1, display)).requireBody();
    }
    feed.enrollMember("a", "Second");
    assertThat(feed.readList("a", "facts?history=true&limit=10000", "facts")).hasSize(10_000);
  }

  @Test
  void millionReadings() {
    LopsidedFeed.Tablet tablet = feed.createTablet("a");
    for (int batch = 0; batch < 100; batch++) {
      String prefix = "w" + batch + "-";
      feed.sendRows(10_000, index -> feed.createWeight("a", prefix + index, 1, "")).requireBody();
    }
    feed.enrollMember("a", "Second");
    assertThat(tablet.uploadActions(1, "")).isEqualTo("applied");
    assertThat(feed.readList("a", "recommendations", "cannotAssess"))
        .isNotEmpty()
        .anyMatch(item -> item.toString().contains("cireda-chart-limit"));
    JsonNode quarantined =
        client.read(feed.getSourcePath() + "/quarantined-facts?limit=1").requireBody();
    assertThat(quarantined.at("/facts/0/recordId").asText()).isEqualTo("w9-9998");
    assertThat(
            client.sendConcurrently(Collections.nCopies(24, feed.createRead("a", "facts?limit=1"))))
        .allMatch(outcome -> outcome.status() == 200);
  }

  @Test
  void prefixRetractionWithManyRevisions() {
    feed.enrollMember("a", "First");
    for (int first = 0; first < 40_000; first += 10_000) {
      int offset = first;
      feed.sendRows(10_000, index -> feed.createWeight("a", "claim/" + (offset + index), 1, ""))
          .requireBody();
      feed.sendRows(
              10_000,
              index -> feed.createRetraction("a", "claim/", 2 + offset + index).put("prefix", true))
          .requireBody();
    }
    feed.enrollMember("a", "Second");
    assertThat(feed.readList("a", "facts", "facts")).isEmpty();
  }

  @Test
  void swappedIdentifierFields() {
    for (int first = 0; first < 88_000; first += 8000) {
      assertThat(enrollSwapped(first, 8000).status()).isIn(200, 400);
    }
    // A request with at most 64 unregistered sources is accepted.
    for (int first = 0; first < 16_000; first += 8) {
      enrollSwapped(first, 8).requireBody();
    }
  }

  private static Outcome enrollSwapped(int firstIndex, int memberCount) {
    IntFunction<Object> createMember =
        index ->
            Map.of(
                "memberId",
                "swapped" + index,
                "name",
                "A",
                "birthDate",
                "1950",
                "sex",
                "male",
                "identifiers",
                IntStream.range(0, 8)
                    .mapToObj(source ->
                        Map.of("sourceId", index + "-" + source, "patientId", "s" + source))
                    .toList());
    var members = IntStream.range(firstIndex, firstIndex + memberCount).mapToObj(createMember);
    client.clearExchanges();
    return client.send(client.createAdminPost("/v1/members", Map.of("members", members.toList())));
  }

  @Test
  void retractionAndMergeUnderManyActions() {
    LopsidedFeed.Tablet tablet = feed.createTablet("a");
    for (int sync = 0; sync < 100; sync++) {
      assertThat(tablet.uploadActions(1000, "n".repeat(8000))).isEqualTo("applied");
    }
    feed.sendRows(1, _ -> feed.createRetraction("a", "a-egfr", 2)).requireBody();
    assertThat(tablet.uploadActions(1, "")).isEqualTo("withdrawn");
    assertThat(
            client.readList("/v1/reviews?memberId=" + feed.formatMemberId("a"), "items").stream()
                .mapToLong(item -> 1 + item.path("omittedCount").asLong())
                .sum())
        .isEqualTo(100_001);
    feed.enrollMember("b", "Other");
    String changeId = feed.mergeMembers("a", "b");
    assertThat(client.read("/v1/identity/changes/" + changeId + "/trace").requireBody().has("next"))
        .isTrue();
    assertThat(
            client
                .send(feed.createRead("a", "changes?from=2000-01-01T00:00:00Z"))
                .requireBody()
                .has("next"))
        .isTrue();
    assertThat(feed.readList("b", "facts", "facts")).hasSize(1);
  }

  @Test
  void oneRecordOfManyPatients() {
    for (int copy = 0; copy < 2; copy++) {
      feed.sendRows(10_000, index -> feed.createWeight("p" + index, "shared", 1 + index, ""))
          .requireBody();
    }
    assertThat(client.readList(feed.getSourcePath() + "/quarantine?limit=10000", "items"))
        .hasSize(10_000 - 16);
  }

  @Test
  void correctionsOfRevisionsThatManyPatientsShare() {
    feed.sendRows(2000, index -> feed.createWeight("p" + index % 16, "shared", 1 + index / 16, ""))
        .requireBody();
    feed.sendRows(
            10_000,
            index ->
                index == 9999
                    ? feed.createWeight("p0", "shared", 1001, "")
                    : feed.createWeight("p" + (15 + index), "shared", 1000, ""))
        .requireBody();
    assertThat(client.readList(feed.getSourcePath() + "/quarantine?limit=10000", "items"))
        .hasSize(9998)
        .allMatch(item -> item.required("cause").asText().contains("16 patients"));
  }

  @Test
  void largeRowsThatManyPatientsShare() {
    String display = "d".repeat(15_000);
    Outcome outcome =
        feed.sendRows(1000, index -> feed.createWeight("p" + index % 16, "shared", 1, display));
    assertThat(outcome.status()).isEqualTo(413);
    assertThat(outcome.body().toString()).contains("bytes of quarantine items");
  }

  @Test
  void historyOfManyRevisions() {
    feed.enrollMember("a", "First");
    for (int first = 0; first < 50_000; first += 10_000) {
      int offset = first;
      feed.sendRows(10_000, index -> feed.createWeight("a", "w", offset + index, "")).requireBody();
    }
    assertThat(
            client.sendConcurrently(
                Collections.nCopies(12, feed.createRead("a", "facts?history=true&limit=1"))))
        .allMatch(outcome -> outcome.requireBody().required("facts").size() == 1);
  }

  @Test
  void largeQuarantineItems() {
    for (int batch = 0; batch < 30; batch++) {
      feed.sendQuarantined(10, 1 << 20);
    }
    int itemCount = 0;
    for (String path = feed.getSourcePath() + "/quarantine"; path != null; ) {
      JsonNode page = client.send(Request.get(path, client.getAdminToken())).requireBody();
      itemCount += page.required("items").size();
      path = page.path("next").textValue();
    }
    assertThat(itemCount).isEqualTo(300);
  }

  @Test
  void reissuesOfOneRecord() {
    feed.enrollMember("a", "First");
    feed.sendRows(
            2,
            index ->
                index == 0
                    ? feed.createWeight("a", "w", 1, "")
                    : feed.createRetraction("a", "w", 2))
        .requireBody();
    feed.sendRows(
            10_000,
            index ->
                feed.createWeight("a", "w", 1, "")
                    .put("value", index)
                    .put("reissueRevision", 3 + index))
        .requireBody();
    assertThat(feed.readList("a", "facts", "facts")).hasSize(1);
    assertThat(client.read(feed.getSourcePath()).requireBody().required("quarantinedCount").asInt())
        .isEqualTo(9900);
  }

  @Test
  void randomShapes() {
    var random = new Random(SEED);
    LopsidedFeed.Tablet tablet = feed.createTablet("p0");
    for (int step = 0; step < RANDOM_STEP_COUNT; step++) {
      int count = drawSize(random, 10_000);
      String text = "t".repeat(drawSize(random, Math.min(16_000, 7_000_000 / count)));
      switch (random.nextInt(10)) {
        case 0 -> tablet.downloadPackage();
        case 1 -> assertThat(tablet.uploadActions(Math.min(count, 1000), text)).isNotEmpty();
        case 2 -> feed.sendQuarantined(count, text.length());
        case 3 -> {
          String patient = "m" + step;
          sendRandomRows(random, count, text, _ -> patient);
          feed.enrollMember(patient, patient);
          client
              .read("/v1/identity/changes/" + feed.mergeMembers(patient, "p0") + "/trace")
              .requireBody();
        }
        case 4 ->
            client
                .sendConcurrently(
                    Stream.of(
                            "facts?history=true&limit=10000",
                            "recommendations",
                            "actions?limit=10000",
                            "changes?from=2000-01-01T00:00:00Z")
                        .map(resource -> feed.createRead("p0", resource))
                        .toList())
                .forEach(Outcome::requireBody);
        default -> {
          int patientCount = drawSize(random, count);
          sendRandomRows(random, count, text, index -> "p" + index % patientCount);
        }
      }
    }
  }

  @Test
  void pairsOfLimitsThenRestart() throws Exception {
    var random = new Random(SEED);
    var loads = new ArrayList<>(LimitLoads.createLoads(client, random));
    Collections.shuffle(loads, random);
    for (List<Runnable> pair : Lists.partition(loads, 2)) {
      try (var running = new TaskGroup()) {
        pair.forEach(load -> running.startTask(load::run));
        running.awaitAll();
      }
    }
    assertThat(listExitedNodes()).isEmpty();
    for (ProcessHandle node : processes.findProcesses().values()) {
      node.destroyForcibly();
      node.onExit().join();
    }
    processes.startNodes(List.of("--timeout=300"));
    assertThat(feed.createTablet("a").uploadActions(1, "")).isEqualTo("applied");
  }

  private void sendRandomRows(
      Random random, int rowCount, String display, IntFunction<String> getPatient) {
    String prefix = "r" + random.nextInt(20) + "/";
    int recordCount = drawSize(random, rowCount);
    int revisionCount = drawSize(random, 1_000_000);
    int kindCount = 1 + random.nextInt(6);
    int firstKind = random.nextInt(10);
    Outcome outcome =
        feed.sendRows(
            rowCount,
            index -> {
              String patient = getPatient.apply(index);
              String recordId = prefix + random.nextInt(recordCount);
              int revision = 1 + random.nextInt(revisionCount);
              return switch (firstKind + random.nextInt(kindCount)) {
                case 1 -> feed.createRetraction(patient, recordId, revision);
                case 2 ->
                    feed.createWeight(patient, recordId, 1, display)
                        .put("value", index)
                        .put("reissueRevision", revision);
                case 3 -> feed.createRetraction(patient, prefix, revision).put("prefix", true);
                case 4 ->
                    feed.createWeight(patient, recordId, revision, display)
                        .put("groupPrefix", prefix);
                case 5 ->
                    feed.createRetraction(patient, recordId, revision).put("status", "reassigned");
                default ->
                    feed.createWeight(patient, recordId, revision, display).put("value", index);
              };
            });
    assertThat(outcome.status()).as("status of %s", outcome.body()).isIn(200, 413);
  }

  /** Draws 1, {@code maximum} or a size between them, each a third of the time. */
  private static int drawSize(Random random, int maximum) {
    return (int) Math.round(Math.pow(maximum, Math.clamp(random.nextDouble(-1, 2), 0, 1)));
  }

  private static Set<String> listExitedNodes() throws IOException {
    return Sets.difference(Set.copyOf(processes.listNodeIds()), processes.findProcesses().keySet());
  }
}
