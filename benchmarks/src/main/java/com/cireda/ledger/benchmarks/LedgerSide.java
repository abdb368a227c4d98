package com.cireda.ledger.benchmarks;

import com.cireda.ledger.benchmarks.postgres.PeerBenchmark;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.cluster.Launcher;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads the population once and restores a copy for each run. A run then has the peer's sequence on
 * one cluster: warm-up, storm, backfill and capacity.
 */
final class LedgerSide implements Side {
  private static final String COMMAND = System.getProperty("cireda.command");

  private final Workload workload;
  private final int basePort;
  private final @Nullable String nodeCommand;
  private final TemporaryCluster cluster;
  private final Path directory;
  private final ClusterSnapshot snapshot;
  private final Map<Scenario.Client, Double> lastCapacities = new EnumMap<>(Scenario.Client.class);

  /**
   * The nodes are stopped at JVM shutdown at the latest.
   *
   * @param nodeCommand the {@code cireda} of an earlier build, or null for this one
   * @param keptDirectory where the loaded population stays for later invocations, or null
   */
  LedgerSide(
      Workload workload, int basePort, @Nullable String nodeCommand, @Nullable Path keptDirectory)
      throws IOException {
    this.workload = workload;
    this.basePort = basePort;
    this.nodeCommand = nodeCommand;
    Launcher launcher = Launcher.ofCommand(Objects.requireNonNullElse(nodeCommand, COMMAND));
    if (keptDirectory == null) {
      cluster = new TemporaryCluster(launcher);
      cluster.deleteOnClose();
    } else {
      cluster = new TemporaryCluster(launcher, keptDirectory);
    }
    directory = cluster.getDirectory();
    snapshot = new ClusterSnapshot(directory);
  }

  /** Does nothing if the directory already holds the population. */
  void loadPopulation() throws IOException, InterruptedException {
    if (!snapshot.exists()) {
      // The warm-up waits for the recomputation after the load, which no run then repeats.
      runWarmup("load,run", Workload.POPULATION_SEED);
      cluster.stopNodes();
      snapshot.saveFiles();
    }
  }

  @Override
  public void measureRun(int seed, Map<Scenario.Client, ObjectNode> runs)
      throws IOException, InterruptedException {
    try {
      loadPopulation();
      snapshot.restoreFiles();
      runWarmup("run", seed);
      runScenarios(seed, runs);
      for (Figure figure : workload.listFigures()) {
        runs.values()
            .forEach(run ->
                run.set(
                    figure.name(),
                    run.requiredAt("/reports/" + figure.scenario() + figure.reportPointer())));
      }
    } catch (IOException e) {
      String diagnostics = saveDiagnostics().toString();
      runs.values().forEach(run -> run.put("diagnosticsDirectory", diagnostics));
      throw e;
    } finally {
      // The peer needs the memory and the disk space.
      cluster.stopNodes();
      snapshot.deleteWorkingFiles();
    }
  }

  private void runScenarios(int seed, Map<Scenario.Client, ObjectNode> runs)
      throws IOException, InterruptedException {
    for (String scenario : workload.scenarios()) {
      ObjectNode report = Json.MAPPER.createObjectNode();
      for (Map.Entry<Scenario.Client, ObjectNode> run : runs.entrySet()) {
        // The backfill has no tablets, so all clients share its report.
        report = scenario.equals("backfill") ? report : Json.MAPPER.createObjectNode();
        run.getValue().withObjectProperty("reports").set(scenario, report);
        if (report.isEmpty()) {
          runScenario(scenario, run.getKey(), seed, report);
        }
      }
    }
    // The check covers the histories of all runs on the cluster.
    ObjectNode check = Json.MAPPER.createObjectNode();
    runs.values().forEach(run -> run.set("check", check));
    createCommand("backfill", "check", seed, Map.of("measureStorage", "false"))
        .collectReport(check);
    check.retain("violationCount", "unexplainedConflictCount", "checks");
  }

  private void runScenario(String scenario, Scenario.Client client, int seed, ObjectNode report)
      throws IOException, InterruptedException {
    Map<String, String> overrides = new LinkedHashMap<>();
    overrides.put("measureStorage", Boolean.toString(scenario.equals("backfill")));
    overrides.put(
        "syncs.client",
        (nodeCommand != null && client == Scenario.Client.JAVA ? Scenario.Client.JAVA_JSON : client)
            .name());
    if (scenario.equals("capacity") && lastCapacities.containsKey(client)) {
      overrides.put("syncs.perSecond", lastCapacities.get(client).toString());
      overrides.put("search.initialStep", "0.05");
    }
    createCommand(scenario, "run", seed, overrides).collectReport(report);
    // The storm also reports sustainedPerSecond, and a rate given without a search must stay fixed.
    if (scenario.equals("capacity")
        && workload.loadScenario(scenario).search().enabled()
        && report.path("sustainedPerSecond").asDouble() > 0) {
      lastCapacities.put(client, report.path("sustainedPerSecond").asDouble());
    }
  }

  /** Inserts as many rows as the peer's warm-up; a scenario has its own untimed syncs. */
  private void runWarmup(String steps, int seed) throws IOException, InterruptedException {
    long rowCount =
        Objects.requireNonNull(workload.loadScenario("backfill").feeds().get("backfill"))
            .rowCount();
    Map<String, String> overrides =
        Map.of(
            "measureStorage",
            "false",
            "feeds.backfill.rowCount",
            Long.toString(rowCount / PeerBenchmark.WARMUP_ROW_DIVISOR));
    createCommand("backfill", steps, seed, overrides).collectReport(Json.MAPPER.createObjectNode());
  }

  private ReportingCommand createCommand(
      String scenario, String steps, int seed, Map<String, String> extraOverrides)
      throws IOException {
    Map<String, String> overrides = workload.computeOverrides(scenario);
    overrides.putAll(extraOverrides);
    if (nodeCommand != null) {
      overrides.put("cluster.command", nodeCommand);
    }
    return new ReportingCommand(
        List.of(
            COMMAND,
            "simulate",
            "--scenario=" + workload.getScenarioFile(scenario),
            "--steps=" + steps,
            "--seed=" + seed,
            "--dir=" + directory,
            "--base-port=" + basePort),
        overrides);
  }

  /** Keeps the histories and node logs, which are small compared with the nodes' data. */
  private Path saveDiagnostics() throws IOException {
    Path target = Files.createTempDirectory("cireda-failed-run-");
    for (Path entry : snapshot.listWorkingFiles()) {
      Path logFile = entry.resolve("node.log");
      if (Files.exists(logFile)) {
        Files.copy(logFile, target.resolve(entry.getFileName() + ".log"));
      } else if (entry.endsWith("simulation")) {
        Files.move(entry, target.resolve("simulation"));
      }
    }
    return target;
  }
}
