package com.cireda.ledger.benchmarks;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.cluster.PortRange;
import com.cireda.ledger.simulator.run.CpuLayout;
import com.cireda.ledger.simulator.run.Hardware;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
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

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Runs of each side; 0 only loads --dir.")
  private int runCount = 3;

  @Option(
      names = "--first-seed",
      paramLabel = "N",
      description = "Seed of the first run's traffic.")
  private int firstSeed = 1;

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      defaultValue = "storm,backfill,capacity",
      description = "Scenarios to run.")
  private List<String> scenarios;

  @Option(
      names = "--clients",
      split = ",",
      paramLabel = "CLIENT",
      showDefaultValue = Visibility.NEVER,
      description =
          "Clients of the full sync, each against a peer with bodies of the same size (default: java,plain).")
  private List<Scenario.Client> clients = List.of();

  @Option(
      names = "--sync",
      paramLabel = "KIND",
      description = "full, or visit for visit syncs on the visit population.")
  private Workload.Sync sync = Workload.Sync.FULL;

  @Option(
      names = "--build",
      paramLabel = "NAME=COMMAND",
      description = "Adds a side whose nodes run the cireda COMMAND of an earlier build.")
  private Map<String, String> commandsByBuild = new LinkedHashMap<>();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Keeps the ledger's loaded population in D for later invocations.")
  private @Nullable Path keptDirectory;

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
      description =
          "Overrides a field of every scenario, or of one as SCENARIO:FIELD, on both sides.")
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
    if (runCount < 0 || !List.of("storm", "backfill", "capacity").containsAll(scenarios)) {
      throw new IllegalArgumentException(
          "--runs must not be negative, and --scenarios must be among storm, backfill and capacity");
    }
    if (sync == Workload.Sync.VISIT && !clients.isEmpty()) {
      throw new IllegalArgumentException(
          "--clients needs --sync=full; a visit sync is incremental");
    }
    if (clients.isEmpty()) {
      clients =
          sync == Workload.Sync.VISIT
              ? List.of(Scenario.Client.INCREMENTAL)
              : List.of(Scenario.Client.JAVA, Scenario.Client.PLAIN);
    }
    var workload =
        new Workload(sync, scenarios, clients, scale, capacitySeconds, scenarioOverrides);
    CpuLayout cpus = CpuLayout.computeDefault(workload.loadScenario("storm").cluster());
    report.putPOJO("workload", workload).putPOJO("hardware", Hardware.describeHardware(cpus));
    writeReport(); // An unwritable path fails before the first run.
    boolean allSucceeded = true;
    try (var ports = PortRange.reserveFreeRange()) {
      int firstPort = Objects.requireNonNullElse(basePort, ports.getBasePort());
      Map<String, Side> sides = createSides(workload, cpus, firstPort);
      for (int seed = firstSeed; seed < firstSeed + runCount; seed++) {
        for (Map.Entry<String, Side> side : sides.entrySet()) {
          allSucceeded &= recordRun(workload, side.getKey(), side.getValue(), seed);
        }
      }
    }
    return allSucceeded ? 0 : 1;
  }

  private Map<String, Side> createSides(Workload workload, CpuLayout cpus, int firstPort)
      throws IOException, InterruptedException {
    Map<String, Side> sides = new LinkedHashMap<>();
    List<String> ledgerNames = new ArrayList<>(commandsByBuild.keySet());
    if (sideNames.contains(SideName.LEDGER)) {
      ledgerNames.addFirst("ledger");
    }
    for (String name : ledgerNames) {
      var side =
          new LedgerSide(
              workload,
              firstPort,
              commandsByBuild.get(name),
              keptDirectory == null ? null : keptDirectory.resolve(name));
      side.loadPopulation();
      sides.put(name, side);
    }
    if (sideNames.contains(SideName.POSTGRES)) {
      sides.put("postgres", new PostgresSide(workload, cpus, firstPort, peerOptions));
    }
    return sides;
  }

  /** Returns false if the run failed or had a violation; it then has no part in the medians. */
  private boolean recordRun(Workload workload, String name, Side side, int seed)
      throws IOException, InterruptedException {
    System.out.printf("%s, seed %d%n", name, seed);
    Map<Scenario.Client, ObjectNode> runs = new LinkedHashMap<>();
    clients.forEach(client -> runs.put(client, Json.MAPPER.createObjectNode().put("seed", seed)));
    Instant start = Instant.now();
    try {
      side.measureRun(seed, runs);
      long elapsedSeconds = Duration.between(start, Instant.now()).toSeconds();
      runs.forEach((client, run) ->
          addResult(workload, formatName(name, client), run.put("elapsedSeconds", elapsedSeconds)));
      return true;
    } catch (IOException e) {
      System.err.printf("%s, seed %d failed: %s%n", name, seed, e.getMessage());
      runs.forEach((client, run) ->
          report
              .withObjectProperty(formatName(name, client))
              .withArrayProperty("failedRuns")
              .add(run.put("error", e.getMessage())));
      return false;
    } finally {
      writeReport();
    }
  }

  private void addResult(Workload workload, String name, ObjectNode run) {
    ObjectNode summary = report.withObjectProperty(name);
    ArrayNode runs = summary.withArrayProperty("runs").add(run);
    for (Figure figure : workload.listFigures()) {
      double median = figure.computeMedian(runs);
      summary.put(figure.name(), median);
      System.out.printf(
          "%s %s: %s, median %s%n", name, figure.name(), run.get(figure.name()), median);
    }
  }

  private String formatName(String sideName, Scenario.Client client) {
    return sideName
        + switch (client) {
          case JAVA -> "";
          case INCREMENTAL -> sync == Workload.Sync.VISIT ? "" : "Incremental";
          case JAVA_JSON -> "Json";
          case PLAIN -> "Plain";
        };
  }

  private void writeReport() throws IOException {
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(reportFile.toFile(), report);
  }
}
