package com.cireda.ledger.benchmarks.postgres;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * One run on a new PostgreSQL cluster. Each figure is the best of the listed concurrency levels. It
 * is a process of its own, so that it can be pinned to the CPUs that the servers do not use.
 */
public final class PeerBenchmark implements Callable<Integer> {
  /** The warm-up inserts the rows of a backfill divided by this. */
  public static final int WARMUP_ROW_DIVISOR = 5;

  private static final int JSON_PACKAGE_BYTES = 8000;

  /** A twentieth of a compressed compact reply with every version. */
  private static final int COMPACT_PACKAGE_BYTES = 500;

  private static final double PROBE_SECONDS = 5;
  private static final double HOLD_SECONDS = 20;

  @Option(names = "--scenarios", split = ",", required = true)
  private List<String> scenarios;

  @Option(names = "--storm", required = true)
  private String stormName;

  @Option(names = "--clients", split = ",", required = true)
  private List<Scenario.Client> clients;

  @Option(names = "--report", required = true)
  private Path reportFile;

  @Option(names = "--population-seed", required = true)
  private long populationSeed;

  @Option(names = "--seed", required = true)
  private long seed;

  @Option(names = "--base-port", required = true)
  private int basePort;

  @Option(names = "--first-cpu", required = true)
  private int firstCpu;

  @Option(names = "--cpus-per-node", required = true)
  private int cpusPerNode;

  @Option(names = "--set")
  private Map<String, String> scenarioOverrides = new LinkedHashMap<>();

  @Option(names = "--setting")
  private Map<String, String> serverSettings = new LinkedHashMap<>();

  @Option(names = "--schema")
  private String schemaName = "packed";

  @Option(names = "--storm-connections")
  private int stormConnectionCount = 12;

  @Option(names = "--storm-writers", split = ",", defaultValue = "4")
  private List<Integer> stormWriterCounts;

  @Option(names = "--backfill-writers", split = ",", defaultValue = "8")
  private List<Integer> backfillWriterCounts;

  @Option(names = "--capacity-connections", split = ",", defaultValue = "8,12,16,24,48")
  private List<Integer> capacityConnectionCounts;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PeerBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Scenario scenario = Scenarios.loadScenario(stormName, scenarioOverrides);
    var population = new Population(scenario.population().toSpec(populationSeed, Instant.now()));
    var encoder = new FactEncoder(population);
    var cluster = new PostgresCluster(basePort, firstCpu, cpusPerNode);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> destroyCluster(cluster)));
    cluster.startNodes(serverSettings);
    var database =
        new PeerDatabase(
            cluster,
            scenario.syncs().visit().isEnabled() ? PeerDatabase.VISIT_SCHEMA : schemaName,
            scenario);
    database.loadPopulation(population, encoder);
    // The indexes were just built, so this is the peer's smallest size.
    ObjectNode common =
        Json.MAPPER
            .createObjectNode()
            .put("bytesPerFact", (double) database.measureFactBytes() / database.countFacts());
    var load = new PeerLoad(cluster, scenario, population, encoder, seed);
    ObjectNode report = Json.MAPPER.createObjectNode();
    for (Scenario.Client client : clients) {
      int packageBytes =
          client == Scenario.Client.JAVA || client == Scenario.Client.INCREMENTAL
              ? COMPACT_PACKAGE_BYTES
              : JSON_PACKAGE_BYTES;
      ObjectNode run = report.putObject(client.name()).put("packageBytes", packageBytes);
      database.storeBodies(packageBytes);
      load.warmUp(WARMUP_ROW_DIVISOR);
      if (scenarios.contains("storm")) {
        measureStorms(database, load, run);
      }
      if (scenarios.contains("backfill") && client == clients.getFirst()) {
        measureBackfills(database, load, common);
      }
      if (scenarios.contains("capacity")) {
        measureCapacity(database, load, run);
      }
      run.setAll(common);
    }
    long storedCount = database.countActions();
    if (storedCount != load.countActions()) {
      throw new IllegalStateException(
          "%d actions were acknowledged, but %d are stored"
              .formatted(load.countActions(), storedCount));
    }
    Json.MAPPER.writeValue(reportFile.toFile(), report);
    return 0;
  }

  private void measureStorms(PeerDatabase database, PeerLoad load, ObjectNode run)
      throws IOException, InterruptedException, SQLException {
    List<PeerLoad.StormResult> storms = new ArrayList<>();
    for (int writerCount : stormWriterCounts) {
      database.waitForStandbys();
      storms.add(load.runStorm(stormConnectionCount, writerCount));
    }
    run.put("stormP99Ms", selectStorm(storms, database.scenario()).waits().p99Ms())
        .putPOJO("storms", storms);
  }

  private void measureBackfills(PeerDatabase database, PeerLoad load, ObjectNode run)
      throws IOException, InterruptedException, SQLException {
    Map<Integer, Double> rates = new TreeMap<>();
    for (int writerCount : backfillWriterCounts) {
      database.waitForStandbys();
      rates.put(writerCount, load.measureBackfill(writerCount));
    }
    run.put("backfillRowsPerSecond", Collections.max(rates.values()))
        .putPOJO("backfillRowsPerSecondByWriterCount", rates);
  }

  /** Probes each connection count, then runs the best two for longer. */
  private void measureCapacity(PeerDatabase database, PeerLoad load, ObjectNode run)
      throws IOException, InterruptedException, SQLException {
    Map<Integer, Double> probes =
        measureSyncRates(database, load, capacityConnectionCounts, PROBE_SECONDS);
    List<Integer> bestCounts =
        probes.entrySet().stream()
            .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
            .limit(2)
            .map(Map.Entry::getKey)
            .toList();
    Map<Integer, Double> rates = measureSyncRates(database, load, bestCounts, HOLD_SECONDS);
    run.put("syncsPerSecond", Collections.max(rates.values()))
        .putPOJO("probedSyncsPerSecondByConnectionCount", probes)
        .putPOJO("syncsPerSecondByConnectionCount", rates);
  }

  private static Map<Integer, Double> measureSyncRates(
      PeerDatabase database, PeerLoad load, List<Integer> connectionCounts, double seconds)
      throws IOException, InterruptedException, SQLException {
    Map<Integer, Double> rates = new TreeMap<>();
    for (int connectionCount : connectionCounts) {
      database.waitForStandbys();
      rates.put(connectionCount, Math.rint(load.measureCapacity(connectionCount, seconds)));
    }
    return rates;
  }

  /**
   * Selects the lowest p99 among the storms that saved the backfill within their duration, as the
   * ledger must. If there is none, selects the one that came closest.
   */
  private static PeerLoad.StormResult selectStorm(
      List<PeerLoad.StormResult> storms, Scenario scenario) {
    return storms.stream()
        .filter(storm -> storm.backfillSeconds() <= scenario.syncs().seconds())
        .min(Comparator.comparingDouble(storm -> storm.waits().p99Ms()))
        .orElse(
            Collections.min(
                storms, Comparator.comparingDouble(PeerLoad.StormResult::backfillSeconds)));
  }

  private static void destroyCluster(PostgresCluster cluster) {
    try {
      cluster.destroyNodes();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("PostgreSQL may still be running", e);
    }
  }
}
