package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.feed.RecordHistories;
import com.cireda.ledger.cli.feed.RecordHistoryCase;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.load.ReadOptions;
import com.cireda.ledger.feeds.load.SourceSession;
import com.cireda.ledger.feeds.load.TextLoader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues the records of upgrade-histories.txt, which releases 0.1.0 and 0.2.0 imported in turn.
 */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class TwoUpgradesImportTest {
  private static final Fixture FIXTURE = new Fixture(Path.of("src/test/imports/both"));

  /** Each source's id is its kind. */
  private static final List<String> SOURCE_IDS = List.of("clinic", "claims");

  private static final String TIME_ZONE = "America/Chicago";

  @TempDir Path parent;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsGiveTheirFactsFromFilesAndFrames(boolean usesFrames) throws IOException {
    assertThat(importCases(usesFrames)).isEmpty();
  }

  /** Returns the facts of the cases that do not have the expected ones. */
  private Map<String, String> importCases(boolean usesFrames) throws IOException {
    try (var cluster = new EmbeddedCluster(parent.resolve("cluster"))) {
      FIXTURE.extractData(Fixture.Part.LOG, Fixture.configureNode(cluster, "configure"));
      cluster.startNodes(Fixture.NODE_ID);
      cluster.waitForStatus(Fixture.NODE_ID, status -> status.path("ready").asBoolean());

      var differences = new TreeMap<String, String>();
      for (String sourceId : SOURCE_IDS) {
        RecordHistories histories = createHistories(cluster, sourceId, 3);
        String token =
            histories.admin().putSource(sourceId, new Source(sourceId, null, "all", TIME_ZONE));
        var loader =
            new TextLoader(
                SourceSession.open(cluster.getTransport(), sourceId, token, null),
                new ReadOptions(null, Mapping.readBuiltIn(), null, null, false, false));
        List<List<String>> steps = histories.listSteps();
        for (List<String> step : steps) {
          List<String> frames =
              step.stream().filter(record -> usesFrames && record.startsWith("MSH")).toList();
          frames.forEach(
              frame -> loader.commitFrame(frame.getBytes(StandardCharsets.UTF_8), _ -> {}));
          step.removeAll(frames);
        }
        for (List<String> step : steps.stream().filter(records -> !records.isEmpty()).toList()) {
          CommandResult result = CommandResult.runCommand(prepareImport(histories, step).toArray());
          if (!result.output().contains("Imported")) {
            throw new IOException("the import failed: " + result);
          }
        }
        // The imports race the upgrade's scan, whose items some cases expect.
        cluster.waitForStatus(
            Fixture.NODE_ID, status -> !status.path("warnings").toString().contains("unfinished"));
        differences.putAll(histories.findDifferences());
      }
      return differences;
    }
  }

  /**
   * Writes the data with {@code -Dimports.command1} of release 0.1.0 and {@code -Dimports.command2}
   * of 0.2.0.
   */
  @Test
  @EnabledIfSystemProperty(named = "imports.command1", matches = ".+")
  void recordImports() throws IOException, InterruptedException {
    try (var cluster = new EmbeddedCluster(parent.resolve("cluster"))) {
      Path dataDirectory = Fixture.configureNode(cluster, "configure");
      for (int release = 1; release <= 2; release++) {
        String command = System.getProperty("imports.command" + release);
        Process node = ImportUpgradeTest.startNode(cluster, "0." + release + ".0", command);
        try {
          cluster.waitForStatus(Fixture.NODE_ID, status -> status.path("ready").asBoolean());
          for (String sourceId : SOURCE_IDS) {
            RecordHistories histories = createHistories(cluster, sourceId, release);
            for (List<String> step : histories.listSteps()) {
              assertThat(
                      ImportUpgradeTest.startRelease(command, prepareImport(histories, step))
                          .waitFor())
                  .isZero();
            }
          }
        } finally {
          node.destroy();
          node.waitFor();
        }
      }
      FIXTURE.archivePart(Fixture.Part.STORES, dataDirectory.resolve("stores"));
      FIXTURE.archivePart(Fixture.Part.LOG, dataDirectory.resolve("log"));
    }
  }

  private static List<String> prepareImport(RecordHistories histories, List<String> records)
      throws IOException {
    Map<String, String> replacements = Map.of("clinic", histories.sourceId(), "UTC", TIME_ZONE);
    return histories.prepareImport(List.of(records)).stream()
        .map(argument -> replacements.getOrDefault(argument, argument))
        .toList();
  }

  private static RecordHistories createHistories(
      EmbeddedCluster cluster, String sourceId, int release) throws IOException {
    var admin =
        new AdminClient(
            cluster.getTransport(), ClusterFile.read(cluster.getDirectory()).adminToken());
    String now =
        Instant.parse(admin.get("/v1/sources").required("asOf").asText()).plusSeconds(1).toString();
    return new RecordHistories(
        cluster.getDirectory(),
        admin,
        sourceId,
        RecordHistoryCase.readCases("upgrade-histories.txt").stream()
            .filter(
                history -> history.title().contains("claims source") == sourceId.equals("claims"))
            .map(history ->
                new RecordHistoryCase(
                        history.title(),
                        false,
                        history.expected(),
                        history.records().stream()
                            .map(line ->
                                line.replace(
                                        "HL7_NOW",
                                        now.replaceAll("\\D", "").substring(0, 14) + "+0000")
                                    .replace("NOW", now))
                            .toList())
                    .selectPhase(release))
            .toList());
  }
}
