package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.operations.Fixture.AnswerFile;
import com.cireda.ledger.cli.operations.Fixture.Part;
import com.cireda.ledger.client.ClusterFile;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data of every release. A failure means that this build cannot be deployed over that
 * release: fix the code, and never regenerate a released fixture.
 */
@Order(SharedCluster.BEFORE_START)
class CompatibilityTest {
  private static final String FIXTURES = "com.cireda.ledger.cli.operations.Fixture#listAll";

  /** Since 0.5.0, the cause of a doubted link or death ends with the id of its quarantine item. */
  private static final List<String> RELEASES_WITHOUT_ITEM_IDS =
      List.of("0.1.0", "0.2.0", "0.3.0", "0.4.0");

  @TempDir Path directory;
  private EmbeddedCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new EmbeddedCluster(directory.resolve("cluster"));
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void storesGiveTheSameAnswers(Fixture fixture) throws IOException {
    fixture.extractData(Part.LOG, Fixture.configureNode(cluster, "configure"));

    checkAnswers(fixture, AnswerFile.values());
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void wholeLogReplaysToTheSameAnswers(Fixture fixture) throws IOException {
    fixture.extractPart(Part.LOG, Fixture.configureNode(cluster, "configure").resolve("log"));

    checkAnswers(fixture, AnswerFile.values());
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void storesReplayTheEntriesAfterTheirLastFlush(Fixture fixture) throws IOException {
    fixture.extractData(Part.LATER_LOG, Fixture.configureNode(cluster, "configure"));

    checkAnswers(fixture, AnswerFile.HISTORY, AnswerFile.FOLLOW_UP_READS);
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void restoredBackupGivesTheSameAnswers(Fixture fixture) throws IOException {
    Path backup = directory.resolve("backup");
    fixture.extractPart(Part.BACKUP, backup);
    Fixture.configureNode(cluster, "restore", "--backup", backup);

    checkAnswers(fixture, AnswerFile.values());
  }

  private void checkAnswers(Fixture fixture, AnswerFile... files) throws IOException {
    cluster.startNodes(Fixture.NODE_ID);
    cluster.waitUntilHealthy();
    cluster.waitForStatus(
        Fixture.NODE_ID, status -> status.required("pendingRecomputeCount").asLong() == 0);
    ClusterFile clusterFile = ClusterFile.read(cluster.getDirectory());
    try (HttpClient http = FixtureAnswer.createHttpClient(clusterFile)) {
      for (AnswerFile file : files) {
        List<FixtureAnswer> answers = fixture.readAnswers(file);
        assertThat(answers).isNotEmpty();
        for (FixtureAnswer answer : answers) {
          JsonNode actual = answer.fetchActual(http, clusterFile);
          if (!answer.path().contains("asOf=")) {
            removeAddedFields(actual, answer.expected());
            if (RELEASES_WITHOUT_ITEM_IDS.contains(fixture.directory().getFileName().toString())) {
              removeItemIds(actual);
            }
          }
          assertThat(actual).as(answer.path()).isEqualTo(answer.expected());
        }
      }
    }
  }

  private static void removeItemIds(JsonNode node) {
    if (node instanceof ObjectNode object && object.path("cause").isTextual()) {
      object.put(
          "cause",
          object.get("cause").asText().replaceFirst(" \\(see item (link|death)-\\w+\\)$", ""));
    }
    node.forEach(CompatibilityTest::removeItemIds);
  }

  /** A later release may add fields to a reply that is not as of an earlier time. */
  private static void removeAddedFields(JsonNode actual, JsonNode expected) {
    if (actual instanceof ObjectNode object) {
      object.properties().removeIf(field -> !expected.has(field.getKey()));
      object.forEachEntry((name, value) -> removeAddedFields(value, expected.get(name)));
    } else {
      for (int index = 0; index < actual.size(); index++) {
        removeAddedFields(actual.get(index), expected.path(index));
      }
    }
  }
}
