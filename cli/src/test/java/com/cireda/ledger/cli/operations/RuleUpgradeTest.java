package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.ClusterFile;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(SharedCluster.BEFORE_START)
class RuleUpgradeTest {
  private static final Fixture FIXTURE = new Fixture(Fixture.ROOT.resolve("0.1.0"));

  @Test
  void startUpgradesReleasedRulesAndTheCommandReplacesEditedOnes(@TempDir Path parent)
      throws IOException {
    Path directory = parent.resolve("cluster");
    try (var cluster = new EmbeddedCluster(directory)) {
      FIXTURE.extractData(Fixture.Part.LOG, Fixture.configureNode(cluster, "configure"));
      assertThat(startNode(cluster).path("warnings")).isEmpty();
      // The fixture's rules differ from the released ones only in this rule's version, 11.
      String upgraded = runCommand("rules", "show", "--dir", directory).output();
      assertThat(upgraded).contains("format: 2", "id: metformin-renal\n    version: 12");
      List<JsonNode> earlierAnswers = readEarlierAnswers(directory);
      String released =
          earlierAnswers.stream()
              .filter(answer -> answer.has("bundle"))
              .toList()
              .getLast()
              .required("bundle")
              .asText();
      assertThat(released).doesNotContain("format: 2").contains("last.below(45.0)");

      Path editedFile = parent.resolve("edited.yaml");
      Files.writeString(
          editedFile,
          released
              .replaceAll("version: \\d+", "version: 13")
              .replace("last.below(45.0)", "last.below(50.0)"));
      runCommand("rules", "activate", "--dir", directory, editedFile).requireSuccess();
      cluster.stopNode(Fixture.NODE_ID);
      assertThat(startNode(cluster).path("warnings").toString())
          .contains("format 1", "cireda rules upgrade");
      assertThat(runCommand("rules", "upgrade", "--dir", directory).errorOutput())
          .contains("Merge your edits");
      runCommand("rules", "upgrade", "--dir", directory, "--replace").requireSuccess();

      cluster.stopNode(Fixture.NODE_ID);
      assertThat(startNode(cluster).path("warnings")).isEmpty();
      assertThat(runCommand("rules", "show", "--dir", directory).output())
          .contains("last.below(45.0)", "id: metformin-renal\n    version: 14");
      assertThat(runCommand("terminology", "show", "--dir", directory).output())
          .contains("'RxNorm 2026");
      assertThat(readEarlierAnswers(directory)).isNotEmpty().isEqualTo(earlierAnswers);
    }
  }

  private static JsonNode startNode(EmbeddedCluster cluster) throws IOException {
    cluster.startNodes(Fixture.NODE_ID);
    return cluster.waitForStatus(
        Fixture.NODE_ID,
        status ->
            status.path("ready").asBoolean()
                && !status.path("warnings").toString().contains("is unfinished"));
  }

  private static List<JsonNode> readEarlierAnswers(Path directory) throws IOException {
    ClusterFile clusterFile = ClusterFile.read(directory);
    var answers = new ArrayList<JsonNode>();
    try (HttpClient http = FixtureAnswer.createHttpClient(clusterFile)) {
      for (FixtureAnswer answer : FIXTURE.readAnswers(Fixture.AnswerFile.HISTORY)) {
        if (answer.path().matches(".*/(recommendations|rules)\\?asOf=.*")) {
          answers.add(answer.fetchActual(http, clusterFile));
        }
      }
    }
    return answers;
  }
}
