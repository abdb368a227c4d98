package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.feed.RecordHistories;
import com.cireda.ledger.cli.feed.RecordHistoryCase;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports records again, and their corrections, into data that an earlier release imported. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class ImportUpgradeTest {
  /** The release imported the first record of each case into this source. */
  private static final String STARTED_SOURCE_ID = "started";

  /** It imported every record into this one. */
  private static final String FINISHED_SOURCE_ID = "finished";

  /** Cases that the releases read wrongly, so that only a repeated import gives their facts. */
  private static final List<String> MISREAD_TITLES =
      List.of(
          "a fill lasts for the sum of its steps, in any unit",
          "a request lasts until its latest dosage ends",
          "each item of a claim has its own supply");

  @TempDir Path parent;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0"})
  void aRepeatUndoesNothingAndACorrectionTakesEffect(String release) throws IOException {
    try (var cluster = new EmbeddedCluster(parent.resolve("cluster"))) {
      getFixture(release)
          .extractData(Fixture.Part.LOG, Fixture.configureNode(cluster, "configure"));
      cluster.startNodes(Fixture.NODE_ID);
      cluster.waitForStatus(Fixture.NODE_ID, status -> status.path("ready").asBoolean());

      for (String sourceId : List.of(STARTED_SOURCE_ID, FINISHED_SOURCE_ID)) {
        RecordHistories histories = createHistories(cluster, sourceId);
        List<List<String>> steps = histories.listSteps();
        histories.importSteps(
            sourceId.equals(STARTED_SOURCE_ID)
                ? steps.subList(1, steps.size())
                : steps.subList(0, 1));
        Map<String, String> differences = histories.findDifferences();
        differences.keySet().removeAll(MISREAD_TITLES);
        // Until its addition is repeated, the stored allergy may be the one that was deleted.
        assertThat(differences)
            .as(sourceId)
            .isEqualTo(
                sourceId.equals(STARTED_SOURCE_ID)
                    ? Map.of("deleting a duplicate allergy keeps the other", "a: pen 03-01; ?")
                    // Until it is repeated, a stop that 0.1.0 stored may be a hold.
                    : release.equals("0.1.0")
                        ? Map.of(
                            "an undated stop stands across releases",
                            "a: drug 03-01 contradicted; drug 03-01 negated contradicted; ?")
                        : Map.of());
        histories.importSteps(steps);
        assertThat(histories.findDifferences()).as("%s after a repeat", sourceId).isEmpty();
      }

      RecordHistories merges = createHistories(cluster, FINISHED_SOURCE_ID);
      merges.importSteps(listMergeSteps());
      assertThat(merges.admin().get("/v1/members/other").hasNonNull("mergedInto"))
          .as("a repeated merge undoes its split")
          .isFalse();
    }
  }

  /** Writes the data of {@code -Drelease=VERSION} with that release's {@code bin/cireda}. */
  @Test
  @EnabledIfSystemProperty(named = "imports.command", matches = ".+")
  void recordImports() throws IOException, InterruptedException {
    try (var cluster = new EmbeddedCluster(parent.resolve("cluster"))) {
      Path dataDirectory = Fixture.configureNode(cluster, "configure");
      String command = System.getProperty("imports.command");
      Process node = startNode(cluster, System.getProperty("release"), command);
      try {
        cluster.waitForStatus(Fixture.NODE_ID, status -> status.path("ready").asBoolean());
        for (String sourceId : List.of(STARTED_SOURCE_ID, FINISHED_SOURCE_ID)) {
          RecordHistories histories = createHistories(cluster, sourceId);
          List<List<String>> steps = histories.listSteps();
          assertThat(
                  startRelease(
                          command,
                          histories.prepareImport(
                              sourceId.equals(STARTED_SOURCE_ID) ? steps.subList(0, 1) : steps))
                      .waitFor())
              .isZero();
        }
        assertThat(
                startRelease(
                        command,
                        createHistories(cluster, FINISHED_SOURCE_ID)
                            .prepareImport(listMergeSteps()))
                    .waitFor())
            .isZero();
        createHistories(cluster, FINISHED_SOURCE_ID)
            .admin()
            .post(
                "/v1/identity/splits",
                Map.of(
                    "changeId",
                    "undo",
                    "memberId",
                    "kept",
                    "intoMemberId",
                    "other",
                    "reason",
                    "wrong merge",
                    "identifiers",
                    List.of(Map.of("sourceId", FINISHED_SOURCE_ID, "patientId", "other"))));
      } finally {
        node.destroy();
        node.waitFor();
      }
      Fixture fixture = getFixture(System.getProperty("release"));
      fixture.archivePart(Fixture.Part.STORES, dataDirectory.resolve("stores"));
      fixture.archivePart(Fixture.Part.LOG, dataDirectory.resolve("log"));
    }
  }

  private static List<List<String>> listMergeSteps() throws IOException {
    return List.of(
        List.of(
            RecordHistoryCase.formatRecord("01 ADT^A31 other EVN 1=A31", ""),
            RecordHistoryCase.formatRecord(
                "020900-0600 ADT^A40 kept MRG 1=other / EVN 2=202603020900", "")));
  }

  static Process startNode(EmbeddedCluster cluster, String release, String command)
      throws IOException {
    Path configFile = cluster.getDirectory().resolve(Fixture.NODE_ID, "node.json");
    var config = (ObjectNode) Json.MAPPER.readTree(configFile.toFile());
    if (release.equals("0.1.0")) {
      config.remove("historyId");
    }
    return startRelease(
        command,
        List.of(
            "node",
            "--config",
            Files.writeString(configFile.resolveSibling("released.json"), config.toString())
                .toString()));
  }

  static Process startRelease(String command, List<String> arguments) throws IOException {
    return new ProcessBuilder(Stream.concat(Stream.of(command), arguments.stream()).toList())
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static RecordHistories createHistories(EmbeddedCluster cluster, String sourceId)
      throws IOException {
    var admin =
        new AdminClient(
            cluster.getTransport(), ClusterFile.read(cluster.getDirectory()).adminToken());
    return new RecordHistories(
        cluster.getDirectory(),
        admin,
        sourceId,
        RecordHistoryCase.readAll().stream()
            .filter(history ->
                history.title().contains("across releases")
                    || MISREAD_TITLES.contains(history.title())
                    || (sourceId.equals(STARTED_SOURCE_ID)
                        && history.title().contains("duplicate allergy")))
            .toList());
  }

  private static Fixture getFixture(String release) {
    return new Fixture(getDirectory(release));
  }

  private static Path getDirectory(String release) {
    return Path.of("src/test/imports", release);
  }
}
