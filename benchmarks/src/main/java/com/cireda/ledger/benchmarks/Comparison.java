package com.cireda.ledger.benchmarks;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.cluster.PortRange;
import com.cireda.ledger.simulator.run.CpuLayout;
import com.cireda.ledger.simulator.run.Hardware;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** Runs both systems alternately and reports each one's medians and runs. */
@Command(
    name = "compare-postgres",
    sortOptions = false,
    showDefaultValues = true,
    description = "Runs Cireda Ledger and PostgreSQL alternately on the same CPUs, data and skew.")
public final class Comparison implements Callable<Integer> {
  enum SideName {
    LEDGER,
    POSTGRES
  }

  @Option(
      names = "--report",
      required = true,
      paramLabel = "F",
      description = "JSON report, rewritten after each run.")
  private Path reportFile;

  @Option(names = "--runs", paramLabel = "N", description = "Runs of each side.")
  private int runCount = 3;

  @Option(
      names = "--sides",
      split = ",",
      paramLabel = "SIDE",
      defaultValue = "ledger,postgres",
      description = "Sides to run.")
  private List<SideName> sideNames;

  @Option(names = "--scale", description = "Factor on members, facts, devices and backfill rows.")
  private double scale = 1;

  @Option(
      names = "--set",
      paramLabel = "FIELD=VALUE",
      description = "Overrides a field of every scenario, on both sides.")
  private Map<String, String> scenarioOverrides = new LinkedHashMap<>();

  @Option(
      names = "--capacity-seconds",
      paramLabel = "SECONDS",
      description = "How long the ledger must hold its highest rate.")
  private int capacitySeconds = 360;

  @Option(
      names = "--peer-option",
      paramLabel = "OPTION",
      description = "Option of PeerBenchmark, such as --setting=shared_buffers=1GB.")
  private List<String> peerOptions = new ArrayList<>();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      showDefaultValue = Visibility.NEVER,
      description = "Both sides use ports P to P+99 (default: a free range).")
  private @Nullable Integer basePort;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this message.")
  boolean helpRequested;

  private final ObjectNode report = Json.MAPPER.createObjectNode();

  public static void main(String[] arguments) {
    // A child that is terminated stops its own servers.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
    System.exit(
        new CommandLine(new Comparison())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setAllowOptionsAsOptionParameters(true)
            .setExecutionExceptionHandler((exception, command, _) -> {
              command.getErr().println("compare-postgres: " + exception);
              return 1;
            })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (runCount < 1 || !(scale > 0)) {
      throw new IllegalArgumentException("--runs and --scale must be positive");
    }
    var workload = new Workload(scale, capacitySeconds, scenarioOverrides);
    CpuLayout cpus = CpuLayout.computeDefault(workload.loadScenario("storm").cluster());
    report.putPOJO("workload", workload).putPOJO("hardware", Hardware.describeHardware(cpus));
    writeReport(); // An unwritable path fails before the first run.
    boolean allSucceeded = true;
    try (var ports = PortRange.reserveFreeRange()) {
      int firstPort = Objects.requireNonNullElse(basePort, ports.getBasePort());
      var postgres = new PostgresSide(workload, cpus, firstPort, peerOptions);
      try (var ledger = new LedgerSide(workload, firstPort)) {
        for (int seed = 1; seed <= runCount; seed++) {
          for (SideName name : sideNames) {
            allSucceeded &=
                recordRun(
                    name.name().toLowerCase(Locale.ROOT),
                    name == SideName.LEDGER ? ledger : postgres,
                    seed);
          }
        }
      }
    }
    return allSucceeded ? 0 : 1;
  }

  /** Returns false if the run failed or had a violation; it then has no part in the medians. */
  private boolean recordRun(String name, Side side, int seed)
      throws IOException, InterruptedException {
    System.out.printf("%s, run %d of %d%n", name, seed, runCount);
    ObjectNode summary = report.withObjectProperty(name);
    ObjectNode run = Json.MAPPER.createObjectNode().put("seed", seed);
    Instant start = Instant.now();
    try {
      side.measureRun(seed, run);
    } catch (IOException e) {
      System.err.printf("%s, run %d failed: %s%n", name, seed, e.getMessage());
      summary.withArrayProperty("failedRuns").add(run.put("error", e.getMessage()));
      writeReport();
      return false;
    }
    run.put("elapsedSeconds", Duration.between(start, Instant.now()).toSeconds());
    ArrayNode runs = summary.withArrayProperty("runs").add(run);
    for (Figure figure : Figure.ALL) {
      double median = figure.computeMedian(runs);
      summary.put(figure.name(), median);
      System.out.printf(
          "%s %s: %s, median %s%n", name, figure.name(), run.get(figure.name()), median);
    }
    writeReport();
    return true;
  }

  private void writeReport() throws IOException {
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(reportFile.toFile(), report);
  }
}
