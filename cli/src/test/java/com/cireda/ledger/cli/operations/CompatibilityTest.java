package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void storesOfAReleaseGiveTheSameAnswers(Fixture fixture) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      fixture.extractData(Fixture.configureNode(cluster));

      checkAnswers(cluster, fixture.readAnswers());
    }
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void logOfAReleaseReplaysToTheSameAnswers(Fixture fixture) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      Path dataDirectory = Fixture.configureNode(cluster);
      fixture.extractData(dataDirectory);
      StoreDirectory.deleteRecursively(dataDirectory.resolve("stores"));

      checkAnswers(cluster, fixture.readAnswers());
    }
  }

  private void checkAnswers(EmbeddedCluster cluster, List<Fixture.Answer> answers)
      throws IOException, InterruptedException {
    cluster.startNodes(Fixture.NODE_ID);
    cluster.waitUntilHealthy();
    cluster.waitForStatus(
        Fixture.NODE_ID, status -> status.required("pendingRecomputeCount").asLong() == 0);
    ClusterFile clusterFile = ClusterFile.read(directory);
    assertThat(answers).isNotEmpty();
    for (Fixture.Answer answer : answers) {
      JsonNode actual = answer.fetchActual(cluster.getTransport(), clusterFile);
      removeAddedFields(actual, answer.expected());
      assertThat(actual).as(answer.path()).isEqualTo(answer.expected());
    }
  }

  /** A later release may add fields to a reply. */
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
