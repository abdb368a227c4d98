package com.cireda.ledger.benchmarks;

import com.cireda.ledger.benchmarks.postgres.PeerBenchmark;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.run.CpuLayout;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Loads a new PostgreSQL cluster for each run. Restoring one would take as long, because the
 * recycled WAL segments are most of its size.
 */
record PostgresSide(Workload workload, CpuLayout cpus, int basePort, List<String> options)
    implements Side {
  @Override
  public void measureRun(int seed, Map<Scenario.Client, ObjectNode> runs)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (cpus.loadCpus() != null) {
      command.addAll(List.of("taskset", "--cpu-list", cpus.loadCpus()));
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            // Collection pauses of the client would count as waits.
            "-XX:+UseZGC",
            PeerBenchmark.class.getName(),
            "--population-seed=" + Workload.POPULATION_SEED,
            "--seed=" + seed,
            "--storm=" + workload.getScenarioFile("storm"),
            "--scenarios=" + String.join(",", workload.scenarios()),
            "--clients=" + runs.keySet().stream().map(Enum::name).collect(Collectors.joining(",")),
            "--base-port=" + basePort,
            "--first-cpu=" + cpus.firstCpu(),
            "--cpus-per-node=" + cpus.cpusPerNode()));
    command.addAll(options);
    ObjectNode report = Json.MAPPER.createObjectNode();
    new ReportingCommand(command, workload.computeOverrides("storm")).collectReport(report);
    runs.forEach((client, run) -> run.setAll(report.withObjectProperty(client.name())));
  }
}
