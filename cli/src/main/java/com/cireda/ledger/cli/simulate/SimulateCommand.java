package com.cireda.ledger.cli.simulate;

import com.cireda.ledger.cli.common.CommandLineFactory;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.simulator.measure.SimulationReport;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.network.NetworkNamespace;
import com.cireda.ledger.simulator.run.Simulation;
import com.cireda.ledger.simulator.run.SimulationOptions;
import com.cireda.ledger.simulator.run.SimulationOptions.Step;
import com.cireda.ledger.simulator.scenario.Scenarios;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a scenario and reports on it. */
@Command(
    name = "simulate",
    sortOptions = false,
    description = {
      "Runs simulated feeds and tablets against a cluster and checks every reply against a model.",
      "The exit status is 1 on any violation."
    })
public final class SimulateCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--scenario",
      required = true,
      paramLabel = "NAME|FILE",
      completionCandidates = ScenarioNames.class,
      description = "A YAML file, or one of: ${COMPLETION-CANDIDATES}.")
  private String scenario;

  @Option(
      names = "--set",
      paramLabel = "FIELD=VALUE",
      description = "Overrides a scenario field, such as syncs.perSecond=500. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "Uses the cluster in D, or starts one there and leaves it running (default: a temporary cluster).")
  private @Nullable Path directory;

  @Option(names = "--seed", paramLabel = "N", description = "Random seed (default: 1).")
  private long seed = 1;

  @Option(names = "--report", paramLabel = "F", description = "Writes the JSON report to F.")
  private @Nullable Path reportFile;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      defaultValue = "load,run,check",
      description = "Any of load, run and check (default: all).")
  private Set<Step> steps;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "First port of a new cluster (default: a free range).")
  private @Nullable Integer basePort;

  @Option(
      names = "--first-cpu",
      paramLabel = "CPU",
      description = "First CPU of the pinned nodes (default: the first available one).")
  private @Nullable Integer firstCpu;

  @Option(
      names = "--load-cpus",
      paramLabel = "LIST",
      description = "CPUs of the workers, such as 12-27 (default: those after the nodes').")
  private @Nullable String loadCpus;

  @Option(
      names = "--shard-index",
      paramLabel = "I",
      description = "This machine's part of the load, from 0 (default: 0).")
  private int shardIndex;

  @Option(
      names = "--shard-count",
      paramLabel = "N",
      description = "Number of load machines (default: 1).")
  private int shardCount = 1;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "RFC 3339 start of the timed part, the same on all load machines.")
  private @Nullable Instant startAt;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var options =
        new SimulationOptions(
            Scenarios.loadScenario(scenario, overrides),
            seed,
            directory,
            basePort,
            firstCpu,
            loadCpus,
            steps,
            new Slice(shardIndex, shardCount),
            startAt);
    if (!options.scenario().link().classes().isEmpty() && !NetworkNamespace.isEntered()) {
      return NetworkNamespace.runInside(
          JavaProcesses.createBuilder(
              List.of(), command.commandLine().getParseResult().originalArgs()));
    }
    if (reportFile != null) {
      // Fails now instead of after the run.
      Files.createDirectories(reportFile.toAbsolutePath().resolveSibling(""));
    }
    SimulationReport report =
        Simulation.runScenario(
                options, new CommandLauncher(CommandLineFactory.of(command), List.of()))
            .orElse(null);
    if (report == null) {
      return 0;
    }
    command.commandLine().getOut().printf("%s", report.toSummary());
    if (reportFile != null) {
      Files.writeString(reportFile, report.toJson());
    }
    return report.hasViolation() ? 1 : 0;
  }

  static final class ScenarioNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Scenarios.BUNDLED_NAMES.iterator();
    }
  }
}
