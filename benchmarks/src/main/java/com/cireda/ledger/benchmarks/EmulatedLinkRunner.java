package com.cireda.ledger.benchmarks;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.simulator.network.LinkEmulator;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Runs a command while the links of scenario {@code field} lead to a cluster's gateways. */
public final class EmulatedLinkRunner {
  private EmulatedLinkRunner() {}

  /**
   * The arguments are the cluster's directory and the command. Its variable CIREDA_LINKS has the
   * classes as JSON, in the order of {@link LinkEmulator#getAddress}.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Map<String, Scenario.LinkClass> classes =
        Scenarios.loadScenario("field", Map.of()).link().classes();
    var _ =
        new LinkEmulator(
            List.copyOf(classes.values()),
            ClusterFile.read(Path.of(arguments[0])).toTransportOptions().gateways(),
            new Random(1));
    var command = new ProcessBuilder(List.of(arguments).subList(1, arguments.length)).inheritIO();
    command.environment().put("CIREDA_LINKS", new ObjectMapper().writeValueAsString(classes));
    System.exit(command.start().waitFor());
  }
}
