package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replays the logs of killed nodes of earlier releases. Their inputs are those that these releases
 * decided wrongly, so a fix that is not gated on the engine version changes a recorded answer.
 */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class ReleasedCasesTest {
  /** A node's start and stop mostly wait. */
  private final ExecutorService executor = Executors.newFixedThreadPool(4);

  @TempDir Path parentDirectory;

  @AfterEach
  void closeExecutor() {
    executor.close();
  }

  @TestFactory
  List<DynamicTest> logReplaysToTheRecordedAnswers() throws IOException {
    return startCases(ReleasedCase.LOG_ARCHIVE);
  }

  @TestFactory
  List<DynamicTest> dataKilledUnderLoadGivesTheRecordedAnswers() throws IOException {
    var tests = new ArrayList<DynamicTest>();
    try (var archiveFiles =
        Files.newDirectoryStream(Fixture.ROOT, ReleasedCase.KILLED_PREFIX + "*")) {
      for (Path archiveFile : archiveFiles) {
        tests.addAll(startCases(archiveFile));
      }
    }
    assertThat(tests).isNotEmpty();
    return tests;
  }

  private List<DynamicTest> startCases(Path archiveFile) throws IOException {
    var tests = new ArrayList<DynamicTest>();
    for (ReleasedCase released :
        ReleasedCase.extractAll(archiveFile, parentDirectory.resolve(archiveFile.getFileName()))) {
      if (released.getName().matches(System.getProperty("released.cases", ".*"))) {
        Future<?> result =
            executor.submit(() -> {
              checkAnswers(released);
              return null;
            });
        tests.add(
            DynamicTest.dynamicTest(
                released.getName(),
                () ->
                    assertThatCode(result::get).as(released.getName()).doesNotThrowAnyException()));
      }
    }
    return tests;
  }

  private static void checkAnswers(ReleasedCase released) throws IOException {
    List<FixtureAnswer> answers = FixtureAnswer.readAll(released.getAnswerFile());
    Path directory = released.directory().resolve("cluster");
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
