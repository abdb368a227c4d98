package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.feed.RecordHistories;
import com.cireda.ledger.cli.feed.RecordHistoryCase;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes one release's archive for {@link ReleasedCasesTest}; docs/development.md has the command.
 * The release continues an earlier one's case under load, flushes its stores, evaluates every
 * member again, imports files, and gets SIGKILL with requests in flight.
 */
class KilledCaseGenerator {
  private static final String CASE_PATTERN = System.getProperty("killed.cases", "0.2.0-C10-.*");
  private static final String RELEASE = requireProperty("killed.release");
  private static final String COMMAND = requireProperty("killed.command");
  private static final int WRITER_COUNT = 4;

  /** Each member has a review, and 0.1.0 listed more than the 200 of a later page. */
  private static final int MIN_MEMBER_COUNT = 201;

  @TempDir Path directory;

  @Test
  void writeArchive() throws Exception {
    Path outputDirectory = Files.createDirectory(directory.resolve("output"));
    for (ReleasedCase original :
        ReleasedCase.extractAll(ReleasedCase.LOG_ARCHIVE, directory.resolve("input"))) {
      if (original.getName().matches(CASE_PATTERN)) {
        Path caseDirectory =
            outputDirectory.resolve(RELEASE + "-killed-after-" + original.getName());
        try (var cluster = new EmbeddedCluster(directory.resolve(original.getName()))) {
          recordCase(original, new ReleasedCase(Files.createDirectory(caseDirectory)), cluster);
        }
      }
    }
    ReleasedCase.archiveAll(
        outputDirectory,
        Fixture.ROOT.resolve(ReleasedCase.KILLED_PREFIX + "-" + RELEASE + ".zip.zst"));
  }

  private static void recordCase(
      ReleasedCase original, ReleasedCase killed, EmbeddedCluster cluster) throws Exception {
    Path dataDirectory = original.configureNode(cluster);
    ClusterFile clusterFile = ClusterFile.read(cluster.getDirectory());
    var client = new FixtureClient(cluster.getTransport(), clusterFile);
    AdminClient admin = client.getAdmin();
    Process node = startNode(cluster);
    try {
      Instant start = client.readSystemTime();
      String sourceToken = admin.putSource(ReleasedLoad.SOURCE_ID, Source.of("clinic"));
      try (var load = new ReleasedLoad(clusterFile, sourceToken, start)) {
        List<CompletableFuture<Void>> writers =
            Stream.generate(() ->
                    CompletableFuture.runAsync(load::writeUntilFailure, Thread::startVirtualThread))
                .limit(WRITER_COUNT)
                .toList();
        waitForProgress(load, writers);
        // Compaction flushes the stores.
        admin.post("/v1/admin/compact", Map.of());
        Instant activationTime = raiseRuleVersions(admin);
        importFiles(cluster, admin);
        do {
          waitForProgress(load, writers);
        } while (load.getFinishedCount() < MIN_MEMBER_COUNT);
        node.destroyForcibly().waitFor();
        writers.forEach(writer -> writer.exceptionally(_ -> null).join());
        for (String name : ReleasedCase.DATA_DIRECTORY_NAMES) {
          Fixture.copyTree(dataDirectory.resolve(name), killed.directory().resolve(name));
        }

        node = startNode(cluster);
        var reads = new AsOfReads(client, readOpenApi(cluster));
        reads.recordAll(start, activationTime, load::isRecentOrUnrelated);
        assertThat(
                reads.recordAll(start, load.getLastAcknowledgedTime(), load::isRecentOrUnrelated))
            .as("routes that %s does not read", killed.getName())
            .isEmpty();
        var answers = new ArrayList<>(FixtureAnswer.readAll(original.getAnswerFile()));
        answers.addAll(load.listAnswers());
        answers.addAll(client.drainAnswers());
        FixtureAnswer.writeAll(killed.getAnswerFile(), answers);
        Files.copy(original.getSettingsFile(), killed.getSettingsFile());
      }
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private static Process startNode(EmbeddedCluster cluster) throws IOException {
    Process node = ImportUpgradeTest.startNode(cluster, RELEASE, COMMAND);
    cluster.waitForStatus(Fixture.NODE_ID, status -> status.path("ready").asBoolean());
    return node;
  }

  private static String requireProperty(String property) {
    return Objects.requireNonNull(System.getProperty(property), "-D" + property);
  }

  /** Throws the exception of a writer that has stopped. */
  private static void waitForProgress(ReleasedLoad load, List<CompletableFuture<Void>> writers) {
    int targetCount = load.getFinishedCount() + WRITER_COUNT;
    EmbeddedCluster.POLLING.waitUntil(
        targetCount + " members' histories are written",
        () -> {
          writers.forEach(writer -> writer.getNow(null));
          return load.getFinishedCount() >= targetCount;
        });
  }

  /** Returns the system time of the activation. */
  private static Instant raiseRuleVersions(AdminClient admin) {
    String bundle = admin.get("/v1/rules").required("bundle").asText();
    byte[] raised =
        bundle.replaceAll("(id: \\S+\\s+version: )", "$11").getBytes(StandardCharsets.UTF_8);
    return Instant.parse(admin.post("/v1/rules/activate", raised).required("systemTime").asText());
  }

  private static void importFiles(EmbeddedCluster cluster, AdminClient admin)
      throws IOException, InterruptedException {
    var histories =
        new RecordHistories(
            cluster.getDirectory(),
            admin,
            "imported",
            RecordHistoryCase.readAll().stream()
                .filter(history -> history.title().contains("across releases"))
                .toList());
    assertThat(
            ImportUpgradeTest.startRelease(COMMAND, histories.prepareImport(histories.listSteps()))
                .waitFor())
        .isZero();
  }

  private static JsonNode readOpenApi(EmbeddedCluster cluster) throws IOException {
    return new YAMLMapper()
        .readTree(cluster.getTransport().execute(Request.get("/openapi.yaml", null)).decodeBody());
  }
}
