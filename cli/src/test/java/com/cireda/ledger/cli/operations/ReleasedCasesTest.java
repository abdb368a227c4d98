package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays the logs of killed nodes of earlier releases. Their inputs are those that these releases
 * decided wrongly, so a fix that is not gated on the engine version changes a recorded answer.
 */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class ReleasedCasesTest {
  @TempDir static Path casesDirectory;
  @TempDir Path directory;

  static Stream<Named<ReleasedCase>> extractLogCases() throws IOException {
    return extractCases(ReleasedCase.LOG_ARCHIVE);
  }

  static Stream<Named<ReleasedCase>> extractKilledCases() throws IOException {
    Stream.Builder<Named<ReleasedCase>> cases = Stream.builder();
    try (var archiveFiles =
        Files.newDirectoryStream(Fixture.ROOT, ReleasedCase.KILLED_PREFIX + "*")) {
      for (Path archiveFile : archiveFiles) {
        extractCases(archiveFile).forEach(cases);
      }
    }
    return cases.build();
  }

  private static Stream<Named<ReleasedCase>> extractCases(Path archiveFile) throws IOException {
    return ReleasedCase.extractAll(archiveFile, casesDirectory.resolve(archiveFile.getFileName()))
        .stream()
        .filter(released -> released.getName().matches(System.getProperty("released.cases", ".*")))
        .map(released -> Named.of(released.getName(), released));
  }

  @ParameterizedTest
  @MethodSource("extractLogCases")
  void logReplaysToTheRecordedAnswers(ReleasedCase released) throws IOException {
    checkAnswers(released);
  }

  @ParameterizedTest
  @MethodSource("extractKilledCases")
  void dataKilledUnderLoadGivesTheRecordedAnswers(ReleasedCase released) throws IOException {
    checkAnswers(released);
  }

  private void checkAnswers(ReleasedCase released) throws IOException {
    List<FixtureAnswer> answers = FixtureAnswer.readAll(released.getAnswerFile());
    try (var cluster = new EmbeddedCluster(directory)) {
      released.configureNode(cluster);
      cluster.startNodes(Fixture.NODE_ID);
      cluster.waitUntilHealthy();

      String caseName = released.getName();
      if (caseName.contains("rule-version-not-superseded")) {
        // That case edited its rules, so they are not upgraded at the start.
        assertThat(cluster.waitForStatus(Fixture.NODE_ID, _ -> true).path("warnings").toString())
            .contains("cireda rules upgrade");
        assertThat(runCommand("rules", "upgrade", "--dir", directory).errorOutput())
            .contains("Merge your edits");
        runCommand("rules", "upgrade", "--dir", directory, "--replace").requireSuccess();
        cluster.waitForStatus(Fixture.NODE_ID, status -> status.path("warnings").isEmpty());
      }
      ClusterFile clusterFile = ClusterFile.read(directory);
      FixtureAnswer.assertUnchanged(answers, clusterFile);
      if (caseName.contains("snomed-drug-reads-as-no-medication")) {
        assertEvaluatedAgain(cluster, clusterFile);
      }
    }
  }

  /** Both releases left this member without an alert or a flag. */
  private static void assertEvaluatedAgain(EmbeddedCluster cluster, ClusterFile clusterFile)
      throws IOException {
    var admin = new AdminClient(cluster.getTransport(), clusterFile.adminToken());
    JsonNode advice =
        new Polling(Duration.ofMillis(20), Duration.ofMinutes(2))
            .waitForValue(
                "the member is evaluated again",
                () -> admin.get("/v1/members/m1/recommendations"),
                answer -> !answer.toString().contains("pendingRecompute"));
    assertThat(advice.findValuesAsText("ruleId")).contains("drug-allergy");
  }
}
