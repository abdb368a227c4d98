package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.server.archive.AccessJournals;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.LogDisk;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore takes from the old cluster's backups, settings and disks. */
@Order(SharedCluster.BEFORE_START)
class RestoreSetupTest {
  @TempDir Path directory;

  @Test
  void keptTokensHaveTheAccessChangesAfterTheBackupAtTheirOwnTimes() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      cluster.createCaseload("first");
      String revokedToken = cluster.getAdmin().registerDevice("stolen", "first");
      String replacedToken = cluster.getAdmin().registerDevice("tablet", "first");
      String backup = cluster.createBackup();
      String payload =
          syncDevice(cluster, "tablet", replacedToken, Map.of())
              .requiredAt("/packages/0/payload")
              .asText();
      Map<String, Object> held =
          Map.of(
              "held",
              List.of(
                  Map.of(
                      "memberId",
                      "first",
                      "packageId",
                      Json.MAPPER.readTree(payload).required("packageId"))));
      String currentToken = cluster.getAdmin().registerDevice("tablet", "second");
      cluster.sendRequest("PUT", "/v1/clinicians/first/access-limit", Map.of("maxCount", 3));
      revokeDevice(cluster, "stolen", backup);

      cluster.restoreBackup(backup, "--keep-tokens");
      cluster.confirmRestore();

      assertThatThrownBy(() -> syncDevice(cluster, "stolen", revokedToken, Map.of()))
          .hasMessageContaining("401");
      assertThat(
              syncDevice(cluster, "tablet", currentToken, held)
                  .required("recalls")
                  .findValuesAsText("reason"))
          .containsExactly("deviceReassigned");
      assertThat(
              cluster
                  .getAdmin()
                  .get("/v1/clinicians/first/access-limit")
                  .required("maxCount")
                  .asInt())
          .isEqualTo(3);
    }
  }

  @Test
  void theTokensOfASecretThatWasReplacedAfterTheBackupAreNotKept() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      cluster.getAdmin().registerDevice("first", "nurse");
      cluster.getAdmin().registerDevice("second", "nurse");
      String backup = cluster.createBackup();
      revokeDevice(cluster, "first", backup);
      cluster.replaceSecret("replaced".repeat(8));
      revokeDevice(cluster, "second", backup);

      CommandResult result =
          runCommand(
              "cluster",
              "restore",
              "--backup",
              backup,
              "--definition",
              cluster.getDirectory().resolve("definition.json"),
              "--keep-tokens",
              "--nodes=1",
              "--dir",
              directory.resolve("restored"));

      assertThatThrownBy(result::requireSuccess).hasMessageContaining("clusterSecret was replaced");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopiedBackupRevivesNoToken(boolean copiesJournal) throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      String revokedToken = cluster.getAdmin().registerDevice("stolen", "first");
      String keptToken = cluster.getAdmin().registerDevice("kept", "first");
      String backup = cluster.createBackup();
      Path copies = Files.createDirectory(directory.resolve("copies"));
      if (copiesJournal) {
        Files.copy(findJournal(backup), copies.resolve(findJournal(backup).getFileName()));
      }
      revokeDevice(cluster, "stolen", backup);

      cluster.restoreBackup(
          Files.move(Path.of(backup), copies.resolve("copy")).toString(), "--keep-tokens");

      assertThat(getSyncStatus(cluster, "stolen", revokedToken)).isEqualTo(503);
      cluster
          .getAdmin()
          .post("/v1/credentials/revocations", Map.of("kind", "device", "id", "stolen"));
      cluster.confirmRestore();
      assertThat(getSyncStatus(cluster, "stolen", revokedToken)).isEqualTo(401);
      assertThat(getSyncStatus(cluster, "kept", keptToken)).isEqualTo(200);
    }
  }

  /** The file is left as by a node that was down during the revocation. */
  @Test
  void theFileOfANodeThatWasDownRevivesNoToken() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      String revokedToken = cluster.getAdmin().registerDevice("stolen", "first");
      String backup = cluster.createBackup();
      Path journal = findJournal(backup);
      Path earlier = Files.createLink(directory.resolve("earlier"), journal);
      revokeDevice(cluster, "stolen", backup);
      Files.move(earlier, journal, StandardCopyOption.ATOMIC_MOVE);

      cluster.restoreBackup(backup, "--keep-tokens");

      assertThat(getSyncStatus(cluster, "stolen", revokedToken))
          .as("the revoked token")
          .isEqualTo(503);
    }
  }

  @Test
  void aSecondRestoreOfOneBackupRevivesNoToken() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      String revokedToken = cluster.getAdmin().registerDevice("stolen", "first");
      String backup = cluster.createBackup();
      cluster.restoreBackup(backup, "--keep-tokens");
      cluster.confirmRestore();
      cluster
          .getAdmin()
          .post("/v1/credentials/revocations", Map.of("kind", "device", "id", "stolen"));

      cluster.restoreBackup(backup, "--keep-tokens");

      assertThat(getSyncStatus(cluster, "stolen", revokedToken)).isEqualTo(503);
    }
  }

  @Test
  void aDamagedAccessFileDoesNotPreventKeepingTheTokens() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      String token = cluster.getAdmin().registerDevice("tablet", "first");
      String backup = cluster.createBackup();
      Files.writeString(Path.of(findJournal(backup) + "-damaged"), "?");

      cluster.restoreBackup(backup, "--keep-tokens");

      assertThat(getSyncStatus(cluster, "tablet", token)).isEqualTo(503);
    }
  }

  @Test
  void aNodeContinuesTheFileOfADeadNodeInASharedBackupDir() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      String revokedToken = cluster.getAdmin().registerDevice("stolen", "first");
      String backup = cluster.createBackup();
      Path journal = findJournal(backup);
      Files.move(journal, Path.of(journal + "-dead"));
      revokeDevice(cluster, "stolen", backup);

      cluster.restoreBackup(backup, "--keep-tokens");

      assertThat(getSyncStatus(cluster, "stolen", revokedToken)).isEqualTo(401);
    }
  }

  private static Path findJournal(String backup) throws IOException {
    try (var files = Files.newDirectoryStream(Path.of(backup).getParent(), "access-changes@*")) {
      return Iterables.getOnlyElement(files);
    }
  }

  /** Makes one attempt. */
  private static int getSyncStatus(RestorableCluster cluster, String deviceId, String token) {
    Request request = Request.of("POST", "/v1/devices/" + deviceId + "/sync", token, Map.of());
    URI gateway = cluster.getTransport().getOptions().gateways().getFirst();
    return cluster.getTransport().sendOnce(request, gateway).join().reply().status();
  }

  /** A provider's user signs in without a registration, so the new secret does not stop them. */
  @Test
  void aRestoreWithoutTokensKeepsAProviderUserRevoked() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      cluster.getAdmin().registerUser("sso:dismissed", "admin");
      String backup = cluster.createBackup();
      revokeCredential(cluster, "user", "sso:dismissed", backup);
      BooleanSupplier isRevoked =
          () -> cluster.getAdmin().get("/v1/users?prefix=sso").at("/users/0/revoked").asBoolean();
      assertThat(isRevoked.getAsBoolean()).isTrue();

      cluster.restoreBackup();

      assertThat(isRevoked.getAsBoolean()).as("the revocation after the restore").isTrue();
    }
  }

  @Test
  void backupBesideTheDataIsReportedAsNoOutsideCopy() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      Path path = cluster.getDirectory();
      assertThat(
              CommandResult.runCommand("cluster", "backup", "--dir", path, "daily")
                  .requireSuccess()
                  .errorOutput())
          .contains("would not survive the loss of that disk");
      assertThat(cluster.getAdmin().get("/v1/status").required("outsideCopyWarning").asText())
          .contains("nothing would survive");
      assertThat(
              new String(
                  cluster.getTransport().execute(Request.get("/metrics", null)).decodeBody(),
                  StandardCharsets.UTF_8))
          .contains("cireda_outside_copy_age_seconds +Inf");
    }
  }

  /** Returns once the file beside {@code backup} has the revocation. */
  private static void revokeDevice(RestorableCluster cluster, String deviceId, String backup) {
    revokeCredential(cluster, "device", deviceId, backup);
  }

  private static void revokeCredential(
      RestorableCluster cluster, String kind, String id, String backup) {
    JsonNode reply =
        cluster.getAdmin().post("/v1/credentials/revocations", Map.of("kind", kind, "id", id));
    long revokedAt =
        ChronoUnit.MICROS.between(
            Instant.EPOCH, Instant.parse(reply.required("systemTime").asText()));
    EmbeddedCluster.POLLING.waitUntil(
        "the revocation is beside the backup",
        () -> {
          try {
            return AccessJournals.findLaterChanges(Path.of(backup), Assertions::fail).stream()
                .flatMap(later -> later.journal().getChangesList().stream())
                .anyMatch(change -> change.getSystemTime() == revokedAt);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static JsonNode syncDevice(
      RestorableCluster cluster, String deviceId, String token, Object body) {
    return cluster
        .getTransport()
        .execute(Request.of("POST", "/v1/devices/" + deviceId + "/sync", token, body))
        .parseBody(JsonNode.class);
  }

  @Test
  void aWriteProtectedBackupIsRestoredBesideTheOldLogAndVoterRecord() throws IOException {
    Path logDirectory = Files.createDirectory(directory.resolve("logs"));
    Path voterRecord = directory.resolve("voters");
    try (var cluster =
        new RestorableCluster(
            directory, "--set=logDir=" + logDirectory, "--set=voterRecordFile=" + voterRecord)) {
      cluster.createCaseload("member");
      String backup = cluster.createBackup();
      for (Path file : StoreDirectory.listFiles(Path.of(backup, "catalog"))) {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--------"));
      }

      cluster.restoreBackup(backup);

      NodeConfig restored = NodeConfig.read(cluster.getDirectory().resolve("n1/node.json"));
      assertThat(cluster.getAdmin().find("/v1/members/member")).isPresent();
      assertThat(restored.voterRecordFile()).isNotEqualTo(voterRecord);
      assertThat(Files.getPosixFilePermissions(restored.dataDir().resolve("stores/catalog/LOCK")))
          .contains(PosixFilePermission.OWNER_WRITE);
      Files.move(logDirectory.resolve("n1"), logDirectory.resolve("n2"));
      assertThat(
              LogDisk.selectDirectoryName(
                  restored.withSetting(
                      "node", Json.MAPPER.<ObjectNode>valueToTree(restored.node()).put("id", "n2")),
                  directory.resolve("n2/log")))
          .as("the log of a node that is added on an old host")
          .isNotEqualTo("n2");
    }
  }

  @Test
  void aNodeThatStartsWithoutItsRestoredDataWaitsForIt() throws IOException {
    String backup;
    try (var cluster = new RestorableCluster(directory)) {
      cluster.createCaseload("member");
      backup = cluster.createBackup();
    }
    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      CommandResult result =
          restored.configureCluster(1, "restore", "--backup", backup, "--memory-budget-mib=64");
      assertThat(result.output()).contains("https-cert.pem", "https-ca.pem", "cluster configure");
      NodeConfig config = restored.readConfig("n1");
      Path data = Files.move(config.dataDir().resolve("restored"), directory.resolve("data"));

      restored.startNodes("n1");

      JsonNode status =
          restored.waitForStatus(
              "n1",
              reply ->
                  reply.path("ready").asBoolean()
                      || reply.path("waitingFor").toString().contains("operator"));
      assertThat(status.path("waitingFor").toString()).contains("[n1] with their restored data");
      restored.stopNode("n1");
      Files.move(data, config.dataDir().resolve("restored"));
      restored.startNodes("n1");
      restored.waitUntilHealthy();
      var admin = new AdminClient(restored.getTransport(), config.adminToken());
      assertThat(admin.find("/v1/members/member")).isPresent();
    }
  }

  /** A write to a hung backupDir holds the same monitor, and ignores interrupts as well. */
  @Test
  void aBlockedWriteOfTheAccessFileDoesNotBlockAStop() throws IOException {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();
      Object journals = cluster.readServiceField("n1", "accessJournals");

      synchronized (journals) {
        EmbeddedCluster.POLLING.waitUntil(
            "the task is blocked",
            () ->
                Thread.getAllStackTraces().keySet().stream()
                    .anyMatch(thread ->
                        thread.getName().equals("access-journal")
                            && thread.getState() == Thread.State.BLOCKED));

        assertThat(CompletableFuture.runAsync(() -> cluster.stopNode("n1")))
            .succeedsWithin(Duration.ofMinutes(2));
      }
    }
  }

  @Test
  void aStartDeletesTheFilesOfAKilledBackup() throws IOException {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      NodeConfig config = cluster.readConfig("n1");
      Path incomplete = config.backupDir().resolve(".incomplete-n1-" + config.resolveHistoryId());
      Files.createDirectories(incomplete.resolve("catalog"));

      cluster.startNodes("n1");

      EmbeddedCluster.POLLING.waitUntil("the files are deleted", () -> !Files.exists(incomplete));
      assertThat(config.backupDir()).isEmptyDirectory();
    }
  }

  @Test
  void theStatusWarnsWhileTheAccessFileCannotBeUpdated() throws IOException {
    try (var cluster = new RestorableCluster(directory)) {
      String backup = cluster.createBackup();
      Path journal = findJournal(backup);
      Path otherJournal = Files.copy(journal, Path.of(journal + "-other"));
      // The node may rewrite its file between the two steps.
      while (!journal.toFile().mkdir()) {
        Files.delete(journal);
      }
      BooleanSupplier hasWarning =
          () ->
              cluster
                  .getAdmin()
                  .get("/v1/status")
                  .required("warnings")
                  .toString()
                  .contains("access-changes@");

      cluster.getAdmin().registerDevice("tablet", "first");

      EmbeddedCluster.POLLING.waitUntil("the status warns", hasWarning);
      Files.delete(journal);
      EmbeddedCluster.POLLING.waitUntil("the warning ends", () -> !hasWarning.getAsBoolean());
      assertThat(Files.mismatch(journal, otherJournal)).isNotNegative();
    }
  }

  /**
   * The other partition serves meanwhile, and recomputes the members of the last restored entry.
   */
  @Test
  @Tag("slow")
  void noNewEventIsInTheLostIntervalWhileAStoreCannotOpen() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Path key = directory.resolve("key");
    runCommand("cluster", "archive", "create-key", key).requireSuccess();
    Instant batchTime;
    try (var cluster =
        new RestorableCluster(
            directory, "--set=archiveUrl=" + archive, "--set=archiveKeyFile=" + key)) {
      var feed =
          new FeedClient(
              cluster.getTransport(), "lab", cluster.getAdmin().putSource("lab", Source.of("lab")));
      var rows = new ArrayList<Observation>();
      for (String id : List.of("a", "b", "c", "d", "e", "f", "g", "h")) {
        cluster
            .getAdmin()
            .enrollMembers(
                List.of(
                    new Member(
                        id, id, "1950", "female", null, List.of(new Identifier("lab", id)))));
        var facts = new Facts(id, Instant.now());
        rows.addAll(List.of(facts.createOrder(Facts.METFORMIN), facts.createEgfr(1, 24)));
      }
      waitUntilVerified("--archive", archive, "--key", key);
      batchTime = feed.commitBatch(ObservationBatch.of(rows, null), "batch").systemTime();
      waitUntilVerified("--archive", archive, "--key", key, "--until", batchTime);
    }
    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      restored.configureCluster(
          1,
          "restore",
          "--archive",
          archive,
          "--key",
          key,
          "--until",
          batchTime,
          "--memory-budget-mib=64");
      NodeConfig config = restored.readConfig("n1");
      Path lock = config.dataDir().resolve("restored/stores/partition-0/LOCK");
      Files.deleteIfExists(lock);
      Files.createDirectory(lock);
      restored.startNodes("n1");
      restored.waitForStatus("n1", status -> status.at("/nodes/0/servingReplicaCount").asInt() > 0);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
      Files.delete(config.dataDir().resolve("stores/partition-0/LOCK"));
      restored.waitUntilHealthy();
      var admin = new AdminClient(restored.getTransport(), config.adminToken());
      String newEventsPath = "/v1/events?since=" + batchTime;
      EmbeddedCluster.POLLING.waitUntil(
          "a new event", () -> !admin.get(newEventsPath).required("events").isEmpty());

      String firstTime = admin.get(newEventsPath).requiredAt("/events/0/systemTime").asText();
      assertThatCode(() -> admin.get("/v1/sources?asOf=" + firstTime)).doesNotThrowAnyException();
    }
  }

  private static void waitUntilVerified(Object... options) {
    Object[] command =
        ObjectArrays.concat(new Object[] {"cluster", "archive", "verify"}, options, Object.class);
    EmbeddedCluster.POLLING.waitUntil(
        "the archive verifies", () -> runCommand(command).exitCode() == 0);
  }
}
