package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.web.BrowserRunner;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.tablet.FileTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs a release's node, archive writer, importer and tablets, and then this build beside them. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
@EnabledIfSystemProperty(named = "released.distribution", matches = ".+")
class ReleasedClientsTest {
  private static final String RELEASE = "0.5.0";
  private static final List<String> DEVICE_IDS = List.of("upgraded", "released");

  private final Path distribution = Path.of(System.getProperty("released.distribution"));
  private final String command = distribution.resolve("bin/cireda").toString();
  private final Map<String, String> deviceTokens = new HashMap<>();

  @TempDir Path directory;

  @Test
  void clientsContinueAfterACrashAndAnUpgrade() throws Exception {
    try (var cluster = new EmbeddedCluster(directory.resolve("cluster"))) {
      AdminClient admin = configureCluster(cluster);
      Process node = startReleasedNode(cluster);
      try {
        recordOfflineActions(cluster, admin);
        importPotassium(cluster, "final", 4.2);
      } finally {
        node.destroyForcibly().waitFor();
      }

      cluster.startNodes(Fixture.NODE_ID);
      cluster.waitUntilHealthy();

      assertTabletsUpload(cluster, admin);
      importPotassium(cluster, "corrected", 4.4);
      assertThat(listValues(admin, "released", "2823-3")).containsExactly(4.4);
    }
  }

  @Test
  void archiveRestoresWithTheSameAnswers() throws Exception {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Path key = directory.resolve("key");
    runReleased("cluster", "archive", "create-key", key);
    List<FixtureAnswer> answers;
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      AdminClient admin =
          configureCluster(original, "--set=archiveUrl=" + archive, "--set=archiveKeyFile=" + key);
      Process node = startReleasedNode(original);
      try {
        var client =
            new FixtureClient(original.getTransport(), ClusterFile.read(original.getDirectory()));
        EmbeddedCluster.POLLING.waitUntil(
            "the archive has a checkpoint", () -> isRestorable("--archive", archive, "--key", key));
        Instant start = client.readSystemTime();
        recordOfflineActions(original, admin);
        Instant end = client.readSystemTime();
        AsOfReads.connect(client, original.getTransport()).recordAll(start, end, _ -> true);
        answers = client.drainAnswers();
        EmbeddedCluster.POLLING.waitUntil(
            "the archive reaches " + end,
            () -> isRestorable("--archive", archive, "--key", key, "--until", end));
      } finally {
        node.destroyForcibly().waitFor();
      }
    }

    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      restored.configureCluster(
          1,
          "restore",
          "--archive",
          archive,
          "--key",
          key,
          "--keep-tokens",
          "--definition",
          directory.resolve("original/definition.json"));
      restored.startNodes(Fixture.NODE_ID);
      restored.waitUntilHealthy();
      restored.confirmRestore();

      ClusterFile clusterFile = ClusterFile.read(restored.getDirectory());
      FixtureAnswer.assertUnchanged(answers, clusterFile);
      assertTabletsUpload(
          restored, new AdminClient(restored.getTransport(), clusterFile.adminToken()));
    }
  }

  @Test
  void tabletAppUpgradesWithUnsentActions() throws Exception {
    BrowserRunner.runFaultFile("upgrade-faults", Map.of("CIREDA_RELEASED_COMMAND", command));
  }

  private static boolean isRestorable(Object... options) {
    Stream<Object> arguments =
        Stream.concat(Stream.of("cluster", "archive", "verify"), Stream.of(options));
    return runCommand(arguments.toArray()).exitCode() == 0;
  }

  private AdminClient configureCluster(EmbeddedCluster cluster, Object... options)
      throws Exception {
    runReleased(
        cluster.createCommand(
            1,
            Stream.concat(
                    Stream.of("configure", "--partitions=2", "--memory-budget-mib=64"),
                    Stream.of(options))
                .toArray()));
    cluster.openTransport();
    return new AdminClient(
        cluster.getTransport(), ClusterFile.read(cluster.getDirectory()).adminToken());
  }

  private Process startReleasedNode(EmbeddedCluster cluster) throws IOException {
    Process node = ImportUpgradeTest.startNode(cluster, RELEASE, command);
    cluster.waitForStatus(Fixture.NODE_ID, status -> status.path("ready").asBoolean());
    return node;
  }

  /** Each device has a member of the same id, and leaves four actions unsent. */
  private void recordOfflineActions(EmbeddedCluster cluster, AdminClient admin) throws Exception {
    var feed =
        new FeedClient(cluster.getTransport(), "lab", admin.putSource("lab", Source.of("lab")));
    var facts = new FixtureFacts(Instant.now());
    for (String id : DEVICE_IDS) {
      admin.enrollMembers(
          List.of(new Member(id, id, "1950", "female", null, List.of(new Identifier("lab", id)))));
      feed.sendBatch(
          ObservationBatch.of(
              List.of(facts.createMetforminOrder(id), facts.createEgfr(id, 1, 24)), null));
      var visit =
          Map.of(
              "visitId", id, "clinicianId", id, "memberId", id, "start", facts.start().toString());
      admin.post("/v1/visits", Map.of("visits", List.of(visit)));
      deviceTokens.put(id, admin.registerDevice(id, id));
      runReleasedTablet(cluster, id, "record");
    }
  }

  private void assertTabletsUpload(EmbeddedCluster cluster, AdminClient admin) throws Exception {
    var upgraded =
        new Tablet(
            new DeviceClient(cluster.getTransport(), "upgraded", deviceTokens.get("upgraded")),
            new FileTabletStorage(
                directory.resolve("upgraded"), new SecretKeySpec(new byte[32], "AES")),
            InstantSource.system());
    assertThat(upgraded.getPackages()).hasSize(1);
    assertThat(upgraded.countPendingActions()).isEqualTo(4);

    assertThat(upgraded.sync().failure()).isNull();
    runReleasedTablet(cluster, "released", "sync");

    for (String id : DEVICE_IDS) {
      assertThat(admin.get("/v1/members/" + id + "/actions").findValuesAsText("outcome"))
          .as("the actions of device %s", id)
          .containsExactly("applied", "applied", "applied", "applied");
      assertThat(listValues(admin, id, "8867-4")).containsExactly(72.0);
    }
  }

  private static List<Double> listValues(AdminClient admin, String memberId, String code) {
    return admin.getAllPages("/v1/members/" + memberId + "/facts", "facts").stream()
        .filter(fact -> fact.path("code").asText().equals(code))
        .map(fact -> fact.path("value"))
        .map(JsonNode::asDouble)
        .toList();
  }

  private void importPotassium(EmbeddedCluster cluster, String status, double value)
      throws Exception {
    String resource =
        """
        {"resourceType": "Observation", "id": "k", "status": "%s", "meta": {"lastUpdated": "%s"},
         "subject": {"reference": "Patient/released"}, "effectiveDateTime": "2026-01-05T08:00:00Z",
         "code": {"coding": [{"system": "http://loinc.org", "code": "2823-3"}]},
         "valueQuantity": {"value": %s, "unit": "mmol/L"}}
        """
            .formatted(status, Instant.now(), value);
    Path file = Files.writeString(directory.resolve(status + ".json"), resource);
    runReleased("import", "--dir", cluster.getDirectory(), "--source", "lab", file);
  }

  private void runReleasedTablet(EmbeddedCluster cluster, String deviceId, String step)
      throws Exception {
    runProgram(
        Path.of(System.getProperty("java.home"), "bin/java").toString(),
        "--class-path=" + distribution.resolve("lib/*"),
        "src/test/released/ReleasedTablet.java",
        cluster.getDirectory(),
        deviceId,
        deviceTokens.get(deviceId),
        directory.resolve(deviceId),
        step);
  }

  private void runReleased(Object... arguments) throws Exception {
    runProgram(command, arguments);
  }

  private static void runProgram(String program, Object... arguments) throws Exception {
    List<String> texts = Stream.of(arguments).map(String::valueOf).toList();
    assertThat(ImportUpgradeTest.startRelease(program, texts).waitFor())
        .as("the exit status of %s %s", program, texts)
        .isZero();
  }
}
