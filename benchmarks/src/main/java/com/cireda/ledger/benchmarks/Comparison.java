package com.cireda.ledger.benchmarks;

import com.cireda.ledger.benchmarks.postgres.PeerBenchmark;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.run.CpuLayout;
import com.cireda.ledger.simulator.run.Hardware;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs both systems alternately and reports each one's medians and runs. */
@Command(
    name = "compare-postgres",
    sortOptions = false,
    showDefaultValues = true,
    description = "Runs Cireda Ledger and PostgreSQL alternately on the same CPUs, data and skew.")
public final class Comparison implements Callable<Integer> {
  enum Side {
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
  private List<Side> sides;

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

  @Option(names = "--base-port", paramLabel = "P", description = "Both sides use ports P to P+99.")
  private int basePort = 18_400;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this message.")
  boolean helpRequested;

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
    Scenario storm = Scenarios.loadScenario("storm", computeOverrides("storm"));
    CpuLayout cpus = CpuLayout.computeDefault(storm.cluster());
    ObjectNode report =
        Json.MAPPER
            .createObjectNode()
            .put("scale", scale)
            .putPOJO("hardware", Hardware.describeHardware(cpus));
    writeReport(report); // An unwritable path fails before the first run.
    Map<Side, List<JsonNode>> runsBySide = new EnumMap<>(Side.class);
    for (int seed = 1; seed <= runCount; seed++) {
      for (Side side : sides) {
        String name = side.name().toLowerCase(Locale.ROOT);
        System.out.printf("%s, run %d of %d%n", name, seed, runCount);
        List<JsonNode> runs = runsBySide.computeIfAbsent(side, _ -> new ArrayList<>());
        runs.add(side == Side.LEDGER ? runLedger(seed) : runPostgres(seed, cpus));
        ObjectNode summary = report.putObject(name);
        Figure.ALL.forEach(figure -> summary.put(figure.name(), figure.computeMedian(runs)));
        System.out.println(name + ", medians so far: " + summary);
        summary.putPOJO("runs", runs);
        writeReport(report);
      }
    }
    return 0;
  }

  private JsonNode runLedger(int seed) throws IOException, InterruptedException {
    Map<String, JsonNode> reports = new LinkedHashMap<>();
    ObjectNode run = Json.MAPPER.createObjectNode();
    for (Figure figure : Figure.ALL) {
      String scenario = figure.scenario();
      JsonNode report = reports.get(scenario);
      if (report == null) {
        var command =
            List.of(System.getProperty("cireda.command"), "simulate", "--scenario=" + scenario);
        report = runBenchmark(command, scenario, seed);
        reports.put(scenario, report);
      }
      run.set(figure.name(), report.requiredAt(figure.reportPointer()));
    }
    return run.putPOJO("reports", reports);
  }

  private JsonNode runPostgres(int seed, CpuLayout cpus) throws IOException, InterruptedException {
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
            "--cpus-per-node=" + cpus.cpusPerNode()));
    command.addAll(peerOptions);
    return runBenchmark(command, "storm", seed);
  }

  /** Runs a command that writes a JSON report. A run with a violation has no result. */
  private JsonNode runBenchmark(List<String> prefix, String scenario, int seed)
      throws IOException, InterruptedException {
    Path file = Files.createTempFile("cireda-report", ".json");
    try {
      List<String> command = new ArrayList<>(prefix);
      command.addAll(List.of("--report=" + file, "--seed=" + seed, "--base-port=" + basePort));
      computeOverrides(scenario)
          .forEach((field, value) -> command.add("--set=" + field + "=" + value));
      int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
      if (exitCode != 0) {
        throw new IOException("exit status " + exitCode + " from " + String.join(" ", command));
      }
      return Json.MAPPER.readTree(file.toFile());
    } finally {
      Files.delete(file);
    }
  }

  private Map<String, String> computeOverrides(String scenarioName) throws IOException {
    JsonNode scenario = Json.MAPPER.valueToTree(Scenarios.loadScenario(scenarioName, Map.of()));
    Map<String, String> overrides = new LinkedHashMap<>();
    for (String field :
        List.of(
            "population.memberCount",
            "population.visitedMemberCount",
            "population.factCount",
            "devices.count",
            "syncs.warmupCount",
            "feeds.backfill.rowCount")) {
      long size = scenario.requiredAt("/" + field.replace('.', '/')).asLong();
      overrides.put(field, Long.toString(Math.round(size * scale)));
    }
    if (scenarioName.equals("capacity")) {
      overrides.put("syncs.seconds", Integer.toString(capacitySeconds));
    }
    overrides.putAll(scenarioOverrides);
    return overrides;
  }

  private void writeReport(JsonNode report) throws IOException {
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(reportFile.toFile(), report);
  }
}
