package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.server.archive.Archive;
import com.cireda.ledger.server.archive.RestorePlan;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.S3Server;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster writes an archive and stops, and only the archive, its key and the definition are read
 * again.
 */
@Order(SharedCluster.BEFORE_START)
@Tag("slow")
class ArchiveTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(500), Duration.ofMinutes(2));

  private static final long WEEK_MICROS = TimeUnit.DAYS.toMicros(7);

  @TempDir Path directory;
  private final Map<String, JsonNode> answersByPath = new HashMap<>();
  private final MemoryTabletStorage tabletStorage = new MemoryTabletStorage();
  private List<String> settings = List.of();
  private String url;
  private String deviceToken;

  @Test
  void restoreUntilATimeKeepsAnswersAndLaterRevocations() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    url = archive.toString();
    String revokedToken;
    String until;
    String lostTime;
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      AdminClient admin = startOriginal(original, "n1", "n2", "n3");
      revokedToken = admin.registerUser("auditor", "auditor");
      // The writes happen during an outage of the archive, and another node archives them.
      Files.move(archive, directory.resolve("unmounted"));
      until = writeHistory(original, admin);
      original.waitForStatus(
          "n3",
          status ->
              status
                  .required("warnings")
                  .toString()
                  .contains("cannot write the log to the archive"));
      original.stopNode("n3");
      Files.move(directory.resolve("unmounted"), archive);
      lostTime =
          admin
              .post("/v1/credentials/revocations", Map.of("kind", "user", "id", "auditor"))
              .required("systemTime")
              .asText();
      waitUntilRestorable(lostTime);
      assertThat(original.readGauge("n1", "cireda_archive_lag_seconds")).isBetween(0.0, 60.0);
    }

    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      AdminClient admin = restoreAndCompare(restored, "--until", until);
      assertThatThrownBy(
              () -> admin.get("/v1/sources?asOf=" + Instant.parse(until).plusNanos(1000)))
          .hasMessageContaining("410 lostSystemTime");
      assertThatThrownBy(
              () -> new AdminClient(restored.getTransport(), revokedToken).get("/v1/sources"))
          .hasMessageContaining("401");
    }
    assertThat(
            runCommand(
                    "cluster",
                    "restore",
                    "--archive",
                    url,
                    "--keep-tokens",
                    "--definition",
                    directory.resolve("restored/definition.json"),
                    "--dir",
                    directory.resolve("refused"))
                .errorOutput())
        .contains("needs the archived cluster's definition");
    assertDamageIsRefused(archive);
  }

  @Test
  void anEmptyMountPointGetsNoArchiveUntilThatIsConfirmed() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    url = archive.toString();
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      AdminClient admin = startOriginal(original, "n1");
      original.stopNode("n1");
      Files.move(archive, directory.resolve("volume"));
      Files.createDirectory(archive);
      startNodes(original, "n1");
      waitForWarning(original, "became empty");
      String writeTime = writeHistory(original, admin);
      assertThat(archive).isEmptyDirectory();

      Files.delete(archive);
      Files.move(directory.resolve("volume"), archive);
      waitUntilRestorable(writeTime);
      waitUntilNoWarning(original);

      StoreDirectory.deleteRecursively(Files.move(archive, directory.resolve("lost")));
      Files.createDirectory(archive);
      String warnings = waitForWarning(original, "became empty");
      Files.createFile(
          archive.resolve(
              Pattern.compile("new-archive-\\d+")
                  .matcher(warnings)
                  .results()
                  .findFirst()
                  .orElseThrow()
                  .group()));
      waitUntilNoWarning(original);
      verifyArchive().requireSuccess();
    }
  }

  private static String waitForWarning(EmbeddedCluster cluster, String text) throws IOException {
    return cluster
        .waitForStatus("n1", status -> status.required("warnings").toString().contains(text))
        .required("warnings")
        .toString();
  }

  private static void waitUntilNoWarning(EmbeddedCluster cluster) throws IOException {
    cluster.waitForStatus(
        "n1", status -> !status.required("warnings").toString().contains("archive"));
  }

  /** The last node is the first choice both as the writer and as the source of a checkpoint. */
  @Test
  void aLastNodeWithoutAnArchiveAndWithADamagedTableIsAvoided() throws IOException {
    url = Files.createDirectory(directory.resolve("archive")).toString();
    settings = List.of("--set=n3.archiveUrl=");
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      AdminClient admin = startOriginal(original, "n1", "n2", "n3");
      assertThat(original.readGauge("n3", "cireda_archive_lag_seconds")).isNaN();
      long firstTime = readPlan().checkpoint().getSystemTime();
      writeHistory(original, admin);
      NodeConfig damaged = original.readConfig("n3");
      try (var transport =
          new Transport(
              TransportOptions.of(
                  List.of(URI.create(damaged.node().toUrl())), damaged.tls().caFile()))) {
        new AdminClient(transport, damaged.adminToken()).post("/v1/admin/compact", new byte[0]);
      }
      for (int partition = 0; partition < damaged.partitionCount(); partition++) {
        flipFirstBits(damaged.dataDir().resolve("stores/partition-" + partition));
      }

      admin.advanceClock(Duration.ofHours(7));

      POLLING.waitUntil(
          "the archive has another checkpoint",
          () -> readPlan().checkpoint().getSystemTime() > firstTime);
      assertThat(verifyArchive().requireSuccess().errorOutput()).isEmpty();
    }
    moveHistoryIdToItsFile(directory.resolve("original"));
    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      restoreAndCompare(restored);
    }
  }

  private static void flipFirstBits(Path store) throws IOException {
    for (Path file : StoreDirectory.listFiles(store)) {
      if (file.toString().endsWith(".sst")) {
        byte[] content = Files.readAllBytes(file);
        content[0] ^= 1;
        Files.write(file, content, StandardOpenOption.WRITE);
      }
    }
  }

  /** As in a cluster that release 0.1.0 created, whose secret no longer gives its id. */
  private static void moveHistoryIdToItsFile(Path clusterDirectory) throws IOException {
    Path file = clusterDirectory.resolve("definition.json");
    ObjectNode definition = Json.MAPPER.readValue(file.toFile(), ObjectNode.class);
    Files.writeString(
        clusterDirectory.resolve("history-id"),
        definition.withObjectProperty("overrides").remove("historyId").asText());
    Files.writeString(file, definition.toString());
  }

  @Test
  void aRevocationInsideALaterGapIsKept() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    url = archive.toString();
    settings = List.of("--set=logRetentionMiB=8", "--set=flushIntervalMiB=2");
    String revokedToken;
    String until;
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      AdminClient admin = startOriginal(original, "n1");
      revokedToken = admin.registerUser("auditor", "auditor");
      var feed =
          new FeedClient(
              original.getTransport(), "bulk", admin.putSource("bulk", Source.of("lab")));
      until = writeHistory(original, admin);
      waitUntilRestorable(until);
      Files.move(archive, directory.resolve("unmounted"));
      String revokedAt =
          admin
              .post("/v1/credentials/revocations", Map.of("kind", "user", "id", "auditor"))
              .required("systemTime")
              .asText();
      fillLog(feed);
      Files.move(directory.resolve("unmounted"), archive);
      POLLING.waitUntil(
          "a checkpoint follows the gap",
          () ->
              verifyArchive("--until", revokedAt).exitCode() != 0
                  && readPlan().checkpoint().getSystemTime() > toMicros(revokedAt));
    }

    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      restoreAndCompare(restored, "--until", until);
      assertThatThrownBy(
              () -> new AdminClient(restored.getTransport(), revokedToken).get("/v1/sources"))
          .hasMessageContaining("401");
    }
  }

  /** Writes 60 MB that do not compress, slowly enough for the stores to flush. */
  private static void fillLog(FeedClient feed) {
    var random = new Random(1);
    for (int batch = 0; batch < 60; batch++) {
      var rows = new ArrayList<Observation>();
      for (int index = 0; index < 200; index++) {
        byte[] display = new byte[3750];
        random.nextBytes(display);
        rows.add(
            Observation.builder("p" + index, batch + "-" + index, 1)
                .type("lab")
                .code("L", "K")
                .display(Base64.getEncoder().encodeToString(display))
                .validFrom("2026-01-01")
                .build());
      }
      feed.sendBatch(ObservationBatch.of(rows, null));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
    }
  }

  @Test
  void aWriteJustBeforeTheGrowthFromOneVoterIsRestorable() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    url = archive.toString();
    try (var original = new EmbeddedCluster(directory.resolve("original"))) {
      startOriginal(original, "n1");
      original.configureCluster(3, "configure");
      original.startNodes("n2", "n3");
      // The outage keeps the write unarchived until the restart, as the last 5 s always are.
      Files.move(archive, directory.resolve("unmounted"));
      var admin = new AdminClient(original.getTransport(), original.readConfig("n1").adminToken());
      String writeTime = writeHistory(original, admin);
      CompletableFuture<CommandResult> adding =
          GrowthTest.startGrowth(original.getDirectory(), "n2", "n3");
      original.restartNodes("n1", "n2", "n3");
      Files.move(directory.resolve("unmounted"), archive);
      adding.thenApply(CommandResult::requireSuccess).join();
      String grownTime = admin.get("/v1/sources").required("asOf").asText();
      waitUntilRestorable(grownTime);

      assertThat(verifyArchive("--until", writeTime).errorOutput()).isEmpty();
      assertThat(readPlan().checkpoint().getSystemTime()).isLessThan(toMicros(writeTime));
      assertThat(original.readConfig("n1").dataDir().resolve("unarchived")).doesNotExist();
    }

    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      restoreAndCompare(restored);
    }
  }

  private static long toMicros(String time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time));
  }

  @Test
  void restoreFromAnS3CompatibleStore() throws Exception {
    try (var store = new S3Server(directory.resolve("s3"))) {
      url = store.createBucket();
      try (var original = new EmbeddedCluster(directory.resolve("original"))) {
        AdminClient admin = startOriginal(original, "n1");
        String expiredTime = admin.get("/v1/sources").required("asOf").asText();
        List<String> expiredNames = readPlan().checkpoint().getFiles(0).getPartNamesList();
        for (int week = 0; week < 4; week++) {
          long previousTime = readPlan().checkpoint().getSystemTime();
          admin.advanceClock(Duration.ofDays(8));
          POLLING.waitUntil(
              "the archive has another checkpoint",
              () -> readPlan().checkpoint().getSystemTime() > previousTime + WEEK_MICROS);
        }
        assertThat(verifyArchive("--until", expiredTime).errorOutput())
            .contains("its earliest time is");
        POLLING.waitUntil(
            "the first generation is deleted", () -> !store.hasObject(expiredNames.getFirst()));
        waitUntilRestorable(writeHistory(original, admin));
      }
      try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
        restoreAndCompare(restored);
        restored.waitForStatus(
            "n1",
            status -> status.required("warnings").toString().contains("set a new archiveUrl"));
      }
    }
  }

  /** Returns once the archive has its only checkpoint, so a restore replays all later writes. */
  private AdminClient startOriginal(EmbeddedCluster cluster, String... nodeIds) throws IOException {
    runCommand("cluster", "archive", "create-key", directory.resolve("key")).requireSuccess();
    cluster.configureCluster(
        nodeIds.length,
        Stream.concat(
                Stream.of(
                    "configure",
                    "--partitions=4",
                    "--clock=simulated",
                    "--memory-budget-mib=64",
                    "--set=archiveKeyFile=" + directory.resolve("key"),
                    "--set=archiveUrl=" + url),
                settings.stream())
            .toArray());
    AdminClient admin = startNodes(cluster, nodeIds);
    POLLING.waitUntil("the archive has a checkpoint", () -> verifyArchive().exitCode() == 0);
    return admin;
  }

  /** Returns a system time after the last write. */
  private String writeHistory(EmbeddedCluster cluster, AdminClient admin) {
    var feed =
        new FeedClient(cluster.getTransport(), "lab", admin.putSource("lab", Source.of("lab")));
    for (String id : List.of("a", "b")) {
      admin.enrollMembers(
          List.of(
              new Member(
                  id, "Confidential", "1950", "female", null, List.of(new Identifier("lab", id)))));
      var facts = new Facts(id, readClusterTime(admin));
      feed.sendBatch(
          ObservationBatch.of(
              List.of(facts.createOrder(Facts.METFORMIN), facts.createEgfr(1, 24)), null));
    }
    deviceToken = admin.registerDevice("d", "c");
    recordAnswers(
        admin,
        admin
            .scheduleVisits(List.of(new Visit("v", "c", "a", readClusterTime(admin), false)))
            .toString());
    assertThat(uploadAction(cluster)).isEqualTo("1 applied");
    recordAnswers(admin, admin.mergeMembers(new Merge("merge", "b", "a", "duplicate")).toString());
    admin.splitMember(new Split("split", "a", List.of(new Identifier("lab", "b")), "b", "wrong"));
    assertThat(uploadAction(cluster)).isEqualTo("2 applied");
    String asOf = admin.get("/v1/sources").required("asOf").asText();
    recordAnswers(admin, asOf);
    return asOf;
  }

  private static Instant readClusterTime(AdminClient admin) {
    return Instant.parse(admin.get("/v1/sources").required("asOf").asText());
  }

  private void recordAnswers(AdminClient admin, String asOf) {
    for (String view :
        List.of("a/facts", "b/facts", "a/actions", "a/recommendations", "b/recommendations")) {
      answersByPath.computeIfAbsent("/v1/members/" + view + "?asOf=" + asOf, admin::get);
    }
  }

  private String uploadAction(EmbeddedCluster cluster) {
    var tablet =
        new Tablet(
            new DeviceClient(cluster.getTransport(), "d", deviceToken),
            tabletStorage,
            Instant::now);
    assertThat(tablet.sync().failure()).isNull();
    var shown = tablet.findPackage("a").orElseThrow().payload();
    tablet.recordDecision(shown, shown.recommendations().getFirst(), Decision.of("accept"));
    var result = tablet.sync().results().getFirst();
    return result.sequence() + " " + result.outcome();
  }

  private AdminClient restoreAndCompare(EmbeddedCluster restored, Object... options)
      throws IOException {
    restored.configureCluster(
        1,
        Stream.concat(
                Stream.of(
                    "restore",
                    "--archive",
                    url,
                    "--keep-tokens",
                    "--definition",
                    directory.resolve("original/definition.json")),
                Stream.of(options))
            .toArray());
    AdminClient admin = startNodes(restored, "n1");
    restored.confirmRestore();
    answersByPath.forEach(
        (path, expected) -> assertThat(admin.get(path)).as(path).isEqualTo(expected));
    assertThat(uploadAction(restored)).isEqualTo("3 applied");
    assertThat(restored.getDirectory().resolve("ca.pem"))
        .hasSameTextualContentAs(directory.resolve("original/ca.pem"));
    return admin;
  }

  private void assertDamageIsRefused(Path archive) throws IOException {
    RestorePlan plan = readPlan();
    List<Path> objects =
        Streams.concat(
                Stream.of("head"),
                plan.segmentNames().stream(),
                plan.checkpoint().getFilesList().stream()
                    .flatMap(file -> file.getPartNamesList().stream()))
            .map(archive::resolve)
            .toList();
    for (Path object : objects) {
      byte[] content = Files.readAllBytes(object);
      assertThat(new String(content, StandardCharsets.ISO_8859_1)).doesNotContain("Confidential");
      String name = archive.relativize(object).toString();
      Files.write(object, Arrays.copyOf(content, content.length - 1));
      assertThat(verifyArchive().errorOutput()).contains(name + " is altered");
      Files.write(
          object, Files.readAllBytes(objects.get(object.equals(objects.getFirst()) ? 1 : 0)));
      assertThat(verifyArchive().errorOutput()).contains(name + " is altered");
      Files.delete(object);
      if (name.equals("head")) {
        assertThat(verifyArchive().requireSuccess().errorOutput()).contains("head is missing");
        assertThat(readPlan().systemTime()).isEqualTo(plan.systemTime());
        Files.write(object, content);
        continue;
      }
      assertThat(
              runCommand(
                      "cluster",
                      "restore",
                      "--archive",
                      url,
                      "--key",
                      directory.resolve("key"),
                      "--dir",
                      directory.resolve("refused"))
                  .errorOutput())
          .contains(name + " is missing");
      assertThat(directory).isDirectoryNotContaining("glob:**refused*");
      Files.write(object, content);
    }
    verifyArchive().requireSuccess();
  }

  private RestorePlan readPlan() {
    try (var archive = new Archive(url, directory.resolve("key"))) {
      return RestorePlan.read(archive, OptionalLong.empty());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void waitUntilRestorable(String systemTime) {
    POLLING.waitUntil(
        "the archive reaches " + systemTime,
        () -> verifyArchive("--until", systemTime).exitCode() == 0);
  }

  private CommandResult verifyArchive(Object... options) {
    return runCommand(
        Stream.concat(
                Stream.of(
                    "cluster",
                    "archive",
                    "verify",
                    "--archive",
                    url,
                    "--key",
                    directory.resolve("key")),
                Stream.of(options))
            .toArray());
  }

  private static AdminClient startNodes(EmbeddedCluster cluster, String... nodeIds)
      throws IOException {
    cluster.startNodes(nodeIds);
    cluster.waitUntilHealthy();
    return new AdminClient(cluster.getTransport(), cluster.readConfig("n1").adminToken());
  }
}
