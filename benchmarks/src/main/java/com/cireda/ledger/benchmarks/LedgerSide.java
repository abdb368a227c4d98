package com.cireda.ledger.benchmarks;

import com.cireda.ledger.benchmarks.postgres.PeerBenchmark;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Loads the population once and restores a copy for each run. A run then has the peer's sequence on
 * one cluster: warm-up, storm, backfill and capacity.
 */
final class LedgerSide implements Side, AutoCloseable {
  private static final String COMMAND = System.getProperty("cireda.command");

  private final Workload workload;
  private final int basePort;
  private final TemporaryCluster cluster = new TemporaryCluster(LedgerSide::createBuilder);
  private final Path directory = cluster.getDirectory();
  private final ClusterProcesses processes =
      new ClusterProcesses(LedgerSide::createBuilder, directory);
  private final ClusterSnapshot snapshot = new ClusterSnapshot(directory);

  LedgerSide(Workload workload, int basePort) throws IOException {
    this.workload = workload;
    this.basePort = basePort;
    cluster.deleteOnClose();
  }

  @Override
  public void measureRun(int seed, ObjectNode run) throws IOException, InterruptedException {
    try {
      if (!snapshot.exists()) {
        // The warm-up waits for the recomputation after the load, which no run then repeats.
        runWarmup("load,run", Workload.POPULATION_SEED);
        cluster.stopNodes();
        snapshot.saveFiles();
      }
      snapshot.restoreFiles();
      processes.startNodes(List.of());
      runWarmup("run", seed);
      runScenarios(seed, run.putObject("reports"));
      for (Figure figure : Figure.ALL) {
        run.set(
            figure.name(),
            run.requiredAt("/reports/" + figure.scenario() + figure.reportPointer()));
      }
    } catch (IOException e) {
      run.put("diagnosticsDirectory", saveDiagnostics().toString());
      throw e;
    } finally {
      // The peer needs the memory and the disk space.
      cluster.stopNodes();
      snapshot.deleteWorkingFiles();
    }
  }

  private void runScenarios(int seed, ObjectNode reports) throws IOException, InterruptedException {
    createCommand("storm", "run", seed, Map.of("measureStorage", "false"))
        .collectReport(reports.putObject("storm"));
    createCommand("backfill", "run", seed, Map.of()).collectReport(reports.putObject("backfill"));
    // The check covers the histories of all runs on the cluster.
    createCommand("capacity", "run,check", seed, Map.of("measureStorage", "false"))
        .collectReport(reports.putObject("capacity"));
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
    return new ReportingCommand(
        List.of(
            COMMAND,
            "simulate",
            "--scenario=" + scenario,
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

  private static ProcessBuilder createBuilder(List<String> jvmOptions, List<String> arguments) {
    var builder = new ProcessBuilder(COMMAND);
    builder.command().addAll(arguments);
    builder.environment().put("CIREDA_JAVA_OPTS", String.join(" ", jvmOptions));
    return builder;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
