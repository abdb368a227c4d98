package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node is backed up, serves a little longer, and is then restored with the default options. */
@Order(SharedCluster.BEFORE_START)
class RestoreTest {
  private static EmbeddedCluster restored;
  private static AdminClient admin;
  private static String backupTime;
  private static String revokedToken;
  private static JsonNode lostPackage;

  @BeforeAll
  static void restoreBackup(@TempDir Path directory) throws IOException {
    String[] backup;
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      original.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      startNode(original);
      var feed =
          new FeedClient(original.getTransport(), "lab", admin.putSource("lab", Source.of("lab")));
      admin.enrollMembers(
          List.of(
              new Member("m", "m", "1950", "female", null, List.of(new Identifier("lab", "m")))));
      var facts = new Facts("m", Instant.now());
      feed.sendBatch(
          ObservationBatch.of(
              List.of(facts.createOrder(Facts.METFORMIN), facts.createEgfr(1, 24)), null));
      revokedToken = admin.registerDevice("d", "c");
      postAsDevice(original, revokedToken, "access", Map.of("memberId", "m", "reason", "visit"));
      backup =
          runCommand("cluster", "backup", "--dir", original.getDirectory(), "--node=n1", "b1")
              .requireSuccess()
              .output()
              .strip()
              .split("  as of ", -1);

      JsonNode download = postAsDevice(original, revokedToken, "sync", Map.of());
      lostPackage = Json.MAPPER.readTree(download.requiredAt("/packages/0/payload").asText());
      assertThat(
              uploadAction(original, revokedToken, 1, lostPackage.required("packageId").asText()))
          .isEqualTo("applied");
      admin.post("/v1/credentials/revocations", Map.of("kind", "device", "id", "d"));
    }
    backupTime = backup[1];
    Files.writeString(
        Files.createDirectory(directory.resolve("original/mappings")).resolve("lab.yaml"), "# lab");
    Path imports = Files.createDirectory(directory.resolve("original/imports"));
    Files.writeString(imports.resolve("a.mapping"), "2 digest");
    Files.writeString(imports.resolve("a.checkpoint"), "");
    restored = new EmbeddedCluster(directory.resolve("restored"));
    restored.configureCluster(
        1,
        "restore",
        "--backup",
        backup[0],
        "--definition",
        directory.resolve("original/definition.json"));
    startNode(restored);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    restored.close();
  }

  @Test
  void readAsOfTheLostIntervalIsRefusedAlsoAfterARestart() throws IOException {
    String lostTime = lostPackage.required("systemTime").asText();
    String resumedTime = admin.get("/v1/sources").required("asOf").asText();
    restored.stopNode("n1");
    startNode(restored);

    for (String path :
        List.of("/v1/sources?asOf=", "/v1/members/m/facts?asOf=", "/v1/members/m/changes?from=")) {
      assertThatThrownBy(() -> admin.get(path + lostTime))
          .hasMessageContaining("410 lostSystemTime");
      assertThat(admin.get(path + backupTime).has("asOf")).isTrue();
      assertThat(admin.get(path + resumedTime).has("asOf")).isTrue();
    }
  }

  @Test
  void mappingsBesideTheDefinitionAreKept() {
    assertThat(restored.getDirectory().resolve("mappings/lab.yaml")).hasContent("# lab");
    assertThat(restored.getDirectory().resolve("imports/a.mapping")).hasContent("2 digest");
    assertThat(restored.getDirectory().resolve("imports/a.checkpoint")).doesNotExist();
  }

  @Test
  void tokenRevokedAfterTheBackupStaysInvalid() {
    assertThatThrownBy(() -> postAsDevice(restored, revokedToken, "sync", Map.of()))
        .hasMessageContaining("401 unauthenticated");
  }

  @Test
  void onlyAnActionOnALostPackageGoesToReview() {
    String token = admin.registerDevice("d", "c");

    assertThat(uploadAction(restored, token, 1, lostPackage.required("packageId").asText()))
        .isEqualTo("rejected");
    assertThat(uploadAction(restored, token, 2, "00000000000001-0")).isEqualTo("rejected");

    // Without lastVerdictTime, the second upload could be from an installation that lost action 1.
    assertThat(admin.getAllPages("/v1/reviews", "items"))
        .map(review ->
            review.required("cause").asText() + " " + review.requiredAt("/action/sequence"))
        .containsExactly("restore 1", "sequenceReuse 1");
  }

  @Test
  void lostPackageIsRecalledAfterAMerge() {
    admin.enrollMembers(
        List.of(
            new Member(
                "twin", "m", "1950", "female", null, List.of(new Identifier("lab", "twin")))));
    admin.post(
        "/v1/identity/merges",
        Map.of(
            "changeId", "c1", "fromMemberId", "twin", "intoMemberId", "m", "reason", "duplicate"));
    var held = Map.of("memberId", "m", "packageId", lostPackage.required("packageId"));

    JsonNode reply =
        postAsDevice(
            restored, admin.registerDevice("d", "c"), "sync", Map.of("held", List.of(held)));

    assertThat(reply.required("recalls").findValuesAsText("reason"))
        .containsExactly("identityChanged");
  }

  @Test
  void secretThatWasReplacedBeforeTheBackupIsRefused(@TempDir Path directory) throws IOException {
    String backup;
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      original.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      original.startNodes("n1");
      original.waitUntilHealthy();
      Path configFile = original.getDirectory().resolve("n1/node.json");
      String secret = original.readConfig("n1").clusterSecret();
      Files.writeString(configFile, Files.readString(configFile).replace(secret, "new" + secret));
      original.restartNodes("n1");
      original.waitUntilHealthy();
      backup =
          runCommand("cluster", "backup", "--dir", original.getDirectory(), "--node=n1", "b1")
              .requireSuccess()
              .output()
              .split("  as of ", -1)[0];
    }

    var result =
        runCommand(
            "cluster",
            "restore",
            "--backup",
            backup,
            "--definition",
            directory.resolve("original/definition.json"),
            "--keep-tokens",
            "--nodes=1",
            "--dir",
            directory.resolve("restored"));

    assertThat(result.errorOutput()).contains("clusterSecret was replaced");
    assertThat(result.exitCode()).isOne();
    assertThat(directory.resolve("restored")).doesNotExist();
  }

  private static void startNode(EmbeddedCluster cluster) throws IOException {
    cluster.startNodes("n1");
    cluster.waitUntilHealthy();
    admin = new AdminClient(cluster.getTransport(), cluster.readConfig("n1").adminToken());
  }

  private static String uploadAction(
      EmbeddedCluster cluster, String token, int sequence, String packageId) {
    JsonNode shown = lostPackage.requiredAt("/recommendations/0");
    var action =
        Map.of(
            "sequence",
            sequence,
            "memberId",
            "m",
            "packageId",
            packageId,
            "recommendationId",
            shown.required("recommendationId"),
            "recommendationVersion",
            shown.required("version"),
            "kind",
            "accept",
            "occurredAt",
            lostPackage.required("systemTime"));
    return postAsDevice(cluster, token, "sync", Map.of("actions", List.of(action)))
        .requiredAt("/results/0/outcome")
        .asText();
  }

  private static JsonNode postAsDevice(
      EmbeddedCluster cluster, String token, String operation, Object body) {
    return cluster
        .getTransport()
        .execute(Request.of("POST", "/v1/devices/d/" + operation, token, body))
        .parseBody(JsonNode.class);
  }
}
