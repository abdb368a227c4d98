package com.cireda.ledger.benchmarks;

import com.cireda.ledger.benchmarks.postgres.PeerBenchmark;
import com.cireda.ledger.simulator.run.CpuLayout;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads a new PostgreSQL cluster for each run. Restoring one would take as long, because the
 * recycled WAL segments are most of its size.
 */
record PostgresSide(Workload workload, CpuLayout cpus, int basePort, List<String> options)
    implements Side {
  @Override
  public void measureRun(int seed, ObjectNode run) throws IOException, InterruptedException {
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
            "--base-port=" + basePort,
            "--first-cpu=" + cpus.firstCpu(),
            "--cpus-per-node=" + cpus.cpusPerNode()));
    command.addAll(options);
    new ReportingCommand(command, workload.computeOverrides("storm")).collectReport(run);
  }
}
