package com.cireda.ledger.benchmarks.postgres;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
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

  @Option(names = "--storm-writers", split = ",", defaultValue = "1,4")
  private List<Integer> stormWriterCounts;

  @Option(names = "--backfill-writers", split = ",", defaultValue = "8")
  private List<Integer> backfillWriterCounts;

  @Option(names = "--capacity-connections", split = ",", defaultValue = "12,24")
  private List<Integer> capacityConnectionCounts;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PeerBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Scenario scenario = Scenarios.loadScenario("storm", scenarioOverrides);
    var population = new Population(scenario.population().toSpec(populationSeed, Instant.now()));
    var encoder = new FactEncoder(population);
    var cluster = new PostgresCluster(basePort, firstCpu, cpusPerNode);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> destroyCluster(cluster)));
    cluster.startNodes(serverSettings);
    var database = new PeerDatabase(cluster, schemaName);
    database.loadPopulation(population, encoder, scenario.devices().count());
    // The indexes were just built, so this is the peer's smallest size.
    double bytesPerFact = (double) database.measureFactBytes() / database.countFacts();

    var load = new PeerLoad(cluster, scenario, population, encoder, seed);
    load.warmUp(WARMUP_ROW_DIVISOR);
    List<PeerLoad.StormResult> storms = new ArrayList<>();
    for (int writerCount : stormWriterCounts) {
      database.waitForStandbys();
      storms.add(load.runStorm(stormConnectionCount, writerCount));
    }
    Map<Integer, Double> backfillRates = new TreeMap<>();
    for (int writerCount : backfillWriterCounts) {
      database.waitForStandbys();
      backfillRates.put(writerCount, load.measureBackfill(writerCount));
    }
    Map<Integer, Double> syncRates = new TreeMap<>();
    for (int connectionCount : capacityConnectionCounts) {
      database.waitForStandbys();
      syncRates.put(
          connectionCount, load.measureCapacity(connectionCount, scenario.syncs().seconds()));
    }
    long storedCount = database.countActions();
    if (storedCount != load.countActions()) {
      throw new IllegalStateException(
          "%d actions were acknowledged, but %d are stored"
              .formatted(load.countActions(), storedCount));
    }

    ObjectNode report =
        Json.MAPPER
            .createObjectNode()
            .put("stormP99Ms", selectStorm(storms, scenario).waits().p99Ms())
            .put("syncsPerSecond", Collections.max(syncRates.values()))
            .put("backfillRowsPerSecond", Collections.max(backfillRates.values()))
            .put("bytesPerFact", bytesPerFact)
            .putPOJO("storms", storms)
            .putPOJO("syncsPerSecondByConnectionCount", syncRates)
            .putPOJO("backfillRowsPerSecondByWriterCount", backfillRates);
    Json.MAPPER.writeValue(reportFile.toFile(), report);
    return 0;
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
