package com.cireda.ledger.cli.demo;

import com.cireda.ledger.cli.common.CommandLineFactory;
import com.cireda.ledger.cli.simulate.CommandLauncher;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.simulator.feeds.Sources;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.run.Report;
import com.cireda.ledger.simulator.run.Simulation;
import com.cireda.ledger.simulator.run.SimulationOptions;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the demo scenario on a temporary cluster, then serves the web applications with data. */
@Command(
    name = "demo",
    description = {
      "Starts three nodes; runs a sync storm, an identity split, a silent pharmacy feed, patient"
          + " matching and an offline visit while a site is lost; and prints the URLs of the console and the tablet app.",
      "The exit status is 1 if a check fails."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(DemoCommand.class);
  private static final long SEED = 1;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(30);

  /** Disables the optimizing compiler, which doubles the CPU time of so short a run. */
  private static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  @Spec private CommandSpec command;

  @Option(names = "--exit", description = "Stops the cluster after the checks.")
  private boolean exitsAfterChecks;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The cluster uses ports P to P+99 (default: a free range).")
  private @Nullable Integer basePort;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    PrintWriter output = command.commandLine().getOut();
    Scenario scenario = Scenarios.loadScenario("demo", Map.of());
    CommandLauncher launcher = createLauncher();
    try (var cluster = new TemporaryCluster(launcher)) {
      Path directory = cluster.getDirectory();
      var options =
          new SimulationOptions(
              scenario,
              SEED,
              directory,
              basePort,
              null,
              null,
              EnumSet.allOf(SimulationOptions.Step.class),
              Slice.ALL,
              null);
      var report = (Report) Simulation.runScenario(options, launcher).orElseThrow();
      output.printf("%s", DemoText.formatReport(report));
      if (report.hasViolation()) {
        return 1;
      }
      cluster.deleteOnClose();
      serveSampleData(scenario, directory, output);
      return 0;
    }
  }

  /** Returns only with {@code --exit}; otherwise a signal ends the process. */
  private void serveSampleData(Scenario scenario, Path directory, PrintWriter output)
      throws IOException, InterruptedException, GeneralSecurityException {
    ClusterFile cluster = ClusterFile.read(directory);
    try (var transport = new Transport(cluster.toTransportOptions())) {
      var admin = new AdminClient(transport, cluster.adminToken());
      var sampleData = new SampleData(transport, admin);
      sampleData.loadMembers();
      var visit = new SampleVisit(transport, cluster.adminToken(), sampleData);
      output.printf("%s", DemoText.formatMatches(visit.loadMember()));
      runVisitWithoutOneSite(visit, cluster, directory, output);
      output.printf("%s", DemoText.formatLinks(cluster, admin));
      if (exitsAfterChecks) {
        output.printf("%nStopping the cluster. Run without --exit to open these URLs.%n");
        return;
      }
      output.printf("%s", DemoText.formatInstructions(cluster, directory));
      var population = new Population(scenario.population().toSpec(SEED, Instant.now()));
      var watermarks = new Watermarks(population, new Sources(population, admin), transport, admin);
      while (true) {
        try {
          watermarks.sendHeartbeats();
          sampleData.sendHeartbeats();
        } catch (UnavailableException e) {
          LOG.warn("Heartbeats failed; retrying in {}: {}", HEARTBEAT_INTERVAL, e.getMessage());
        }
        Thread.sleep(HEARTBEAT_INTERVAL);
      }
    }
  }

  private CommandLauncher createLauncher() {
    return new CommandLauncher(CommandLineFactory.of(command), JVM_OPTIONS);
  }

  /** The scenario has one node in each zone. The killed node serves again when this returns. */
  private void runVisitWithoutOneSite(
      SampleVisit visit, ClusterFile cluster, Path directory, PrintWriter output)
      throws IOException {
    ClusterFile.Node node = cluster.nodes().getLast();
    ProcessHandle process = ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow();
    process.destroyForcibly();
    output.printf("%s", DemoText.formatVisit(node.id(), visit.runVisit()));
    createLauncher().runCommand(List.of("cluster", "start", "--dir", directory.toString()));
  }
}
