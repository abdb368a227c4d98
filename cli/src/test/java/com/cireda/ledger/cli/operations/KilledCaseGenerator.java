package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.feed.RecordHistories;
import com.cireda.ledger.cli.feed.RecordHistoryCase;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
 * The release continues each case under load, and gets SIGKILL with requests in flight. In the case
 * of an earlier release, it also flushes its stores, evaluates every member again and imports
 * files. A new case has {@link ReleasedVisits} before and after a flush.
 */
class KilledCaseGenerator {
  private static final String CASE_PATTERN = System.getProperty("killed.cases", "0.2.0-C10-.*");
  private static final int WRITER_COUNT = 4;
  private static final String VISITS_SUFFIX = "-visits";
  private static final int FLUSHED_VISIT_COUNT = 2;
  private static final int UNFLUSHED_VISIT_COUNT = 4;

  /** A longer answer lists a whole chart, and is kept only as of the last visit. */
  private static final int MAX_REPEATED_ANSWER_LENGTH = 50_000;

  /** Each member has a review, and 0.1.0 listed more than the 200 of a later page. */
  private static final int MIN_MEMBER_COUNT = 201;

  private final String release = requireProperty("killed.release");
  private final String command = requireProperty("killed.command");

  @TempDir Path directory;

  @Test
  void writeArchive() throws Exception {
    Path outputDirectory = Files.createDirectory(directory.resolve("output"));
    for (ReleasedCase original :
        ReleasedCase.extractAll(ReleasedCase.LOG_ARCHIVE, directory.resolve("input"))) {
      if (original.getName().matches(CASE_PATTERN)) {
        recordCase(
            original, outputDirectory.resolve(release + "-killed-after-" + original.getName()));
      }
    }
    var empty = new ReleasedCase(directory.resolve("input").resolve(release + VISITS_SUFFIX));
    Files.createDirectory(empty.directory());
    Files.writeString(empty.getSettingsFile(), "{}");
    recordCase(empty, outputDirectory.resolve(empty.getName()));
    String ownCasesDirectory = System.getProperty("killed.ownCases");
    if (ownCasesDirectory != null) {
      for (ReleasedCase original : ReleasedCase.listAll(Path.of(ownCasesDirectory))) {
        recordCase(original, outputDirectory.resolve(original.getName()));
      }
    }
    ReleasedCase.archiveAll(outputDirectory, ReleasedCase.getKilledArchive(release));
  }

  private void recordCase(ReleasedCase original, Path caseDirectory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory.resolve(original.getName()))) {
      recordCase(original, new ReleasedCase(Files.createDirectory(caseDirectory)), cluster);
    }
  }

  private void recordCase(ReleasedCase original, ReleasedCase killed, EmbeddedCluster cluster)
      throws Exception {
    boolean isEarlierRelease = !original.getName().startsWith(release);
    Path dataDirectory = original.configureNode(cluster);
    ClusterFile clusterFile = ClusterFile.read(cluster.getDirectory());
    var client = new FixtureClient(cluster.getTransport(), clusterFile);
    AdminClient admin = client.getAdmin();
    Process node = startNode(cluster);
    try {
      Instant start = client.readSystemTime();
      String sourceToken = admin.putSource(ReleasedLoad.SOURCE_ID, Source.of("clinic"));
      ReleasedVisits visits =
          original.getName().endsWith(VISITS_SUFFIX) ? new ReleasedVisits(client, start) : null;
      List<Instant> visitTimes = new ArrayList<>();
      if (visits != null) {
        new FeedClient(cluster.getTransport(), ReleasedLoad.SOURCE_ID, sourceToken)
            .sendBatch(ObservationBatch.of(List.of(), start));
        visitTimes.addAll(visits.uploadVisits(FLUSHED_VISIT_COUNT));
        admin.post("/v1/admin/compact", Map.of());
      }
      Instant earlierTime = visits == null ? start : visitTimes.getLast();
      try (var load = new ReleasedLoad(clusterFile, sourceToken, start, findLastNumber(admin))) {
        List<CompletableFuture<Void>> writers =
            Stream.generate(() ->
                    CompletableFuture.runAsync(load::writeUntilFailure, Thread::startVirtualThread))
                .limit(WRITER_COUNT)
                .toList();
        waitForProgress(load, writers);
        if (isEarlierRelease) {
          // Compaction flushes the stores.
          admin.post("/v1/admin/compact", Map.of());
          earlierTime = activateRaisedRules(admin);
          importFiles(cluster, admin);
          do {
            waitForProgress(load, writers);
          } while (load.getFinishedCount() < MIN_MEMBER_COUNT);
        }
        if (visits != null) {
          // The load's first merge has just caused a flush, and the next is seconds away.
          visitTimes.addAll(visits.uploadVisits(UNFLUSHED_VISIT_COUNT));
        }
        node.destroyForcibly().waitFor();
        writers.forEach(writer -> writer.exceptionally(_ -> null).join());
        for (String name : ReleasedCase.DATA_DIRECTORY_NAMES) {
          Fixture.copyTree(dataDirectory.resolve(name), killed.directory().resolve(name));
        }

        node = startNode(cluster);
        var reads = AsOfReads.connect(client, cluster.getTransport());
        Instant from = start.minus(Duration.ofDays(1));
        reads.recordAll(from, earlierTime, load::isRecentOrUnrelated);
        reads.recordMemberHistories(from, earlierTime, load::isRecentOrUnrelated);
        visitTimes.forEach(
            time -> reads.recordAll(from, time, ReleasedVisits.MEMBER_IDS::contains));
        reads.recordAll(
            from,
            load.getLastAcknowledgedTime(),
            id -> load.isRecentOrUnrelated(id) && (isEarlierRelease || id.startsWith("load-")));
        var answers = new ArrayList<FixtureAnswer>();
        if (isEarlierRelease) {
          answers.addAll(FixtureAnswer.readAll(original.getAnswerFile()));
        }
        answers.addAll(load.listAnswers());
        answers.addAll(client.drainAnswers());
        if (visits != null) {
          answers.removeIf(answer ->
              answer.expected().toString().length() > MAX_REPEATED_ANSWER_LENGTH
                  && !answer.path().contains(visitTimes.getLast().toString()));
        }
        FixtureAnswer.writeAll(killed.getAnswerFile(), answers);
        Files.copy(original.getSettingsFile(), killed.getSettingsFile());
      }
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  /** A case from an earlier archive already has members of {@link ReleasedLoad}. */
  private static int findLastNumber(AdminClient admin) {
    return admin.getAllPages("/v1/members", "members").stream()
        .mapToInt(member -> ReleasedLoad.parseNumber(member.required("memberId").asText()))
        .max()
        .orElse(0);
  }

  private Process startNode(EmbeddedCluster cluster) throws IOException {
    Process node = ImportUpgradeTest.startNode(cluster, release, command);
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
  private static Instant activateRaisedRules(AdminClient admin) {
    String bundle = admin.get("/v1/rules").required("bundle").asText();
    byte[] raised = AsOfReads.raiseRuleVersions(bundle).getBytes(StandardCharsets.UTF_8);
    return Instant.parse(admin.post("/v1/rules/activate", raised).required("systemTime").asText());
  }

  private void importFiles(EmbeddedCluster cluster, AdminClient admin)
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
            ImportUpgradeTest.startRelease(command, histories.prepareImport(histories.listSteps()))
                .waitFor())
        .isZero();
  }
}
