package com.cireda.ledger.simulator.run;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.simulator.aging.AgingRun;
import com.cireda.ledger.simulator.checker.CheckReport;
import com.cireda.ledger.simulator.checker.Checker;
import com.cireda.ledger.simulator.checker.Findings;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.cluster.Launcher;
import com.cireda.ledger.simulator.events.EventContext;
import com.cireda.ledger.simulator.feeds.Sources;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.measure.SimulationReport;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.population.PopulationSpec;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.ZoneLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a scenario: starts or finds the cluster, then loads, runs and checks. */
public final class Simulation {
  private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);

  private final SimulationOptions options;
  private final Scenario scenario;
  private final Launcher launcher;
  private final Path clusterDirectory;
  private final SimulationDirectory files;
  private final ClusterProcesses processes;

  private Simulation(SimulationOptions options, Launcher launcher, Path clusterDirectory)
      throws IOException {
    this.options = options;
    this.launcher = launcher;
    this.clusterDirectory = Files.createDirectories(clusterDirectory).toRealPath();
    scenario = options.scenario();
    files = new SimulationDirectory(this.clusterDirectory.resolve("simulation"));
    String command = scenario.cluster().command();
    processes =
        new ClusterProcesses(
            command.isEmpty() ? launcher : Launcher.ofCommand(command), this.clusterDirectory);
  }

  /**
   * Runs the steps that {@code options} names. A temporary cluster is stopped afterwards, and its
   * directory is deleted unless the run failed or had a violation.
   *
   * @return the report, unless the only step was to load, or the first shard makes it
   */
  public static Optional<SimulationReport> runScenario(SimulationOptions options, Launcher launcher)
      throws IOException, InterruptedException {
    if (options.clusterDirectory() != null) {
      var simulation = new Simulation(options, launcher, options.clusterDirectory());
      try {
        return simulation.runSteps();
      } finally {
        simulation.processes.removeProxy();
      }
    }
    try (var cluster = new TemporaryCluster(launcher)) {
      var simulation = new Simulation(options, launcher, cluster.getDirectory());
      Optional<SimulationReport> report;
      try (ClusterProcesses _ = simulation.processes) {
        report = simulation.runSteps();
      }
      if (report.stream().noneMatch(SimulationReport::hasViolation)) {
        cluster.deleteOnClose();
      }
      return report;
    }
  }

  private Optional<SimulationReport> runSteps() throws IOException, InterruptedException {
    boolean exists = Files.exists(clusterDirectory.resolve("cluster.json"));
    int localNodeCount =
        !exists
            ? scenario.cluster().nodeCount()
            : processes.isLocal() ? processes.listNodeIds().size() : 0;
    var cpus = CpuLayout.computeLayout(options, localNodeCount);
    if (scenario.aging().dayCount() > 0) {
      if (exists || options.steps().size() < SimulationOptions.Step.values().length) {
        throw new IllegalArgumentException(
            "aging.dayCount needs all --steps, and a --dir without a cluster");
      }
      startCluster(cpus);
      return Optional.of(
          AgingRun.runScenario(
              scenario, options.seed(), ClusterFile.read(clusterDirectory), processes));
    }
    if (scenario.cluster().dropsUnsyncedWrites()
        && options.steps().contains(SimulationOptions.Step.RUN)
        && localNodeCount > 0) {
      if (exists) {
        processes.stopCluster();
      }
      processes.recordUnsyncedWrites();
    }
    if (!exists) {
      startCluster(cpus);
    } else if (options.steps().contains(SimulationOptions.Step.RUN)) {
      resumeCluster(localNodeCount);
    }
    try (var observer =
        new ClusterObserver(ClusterFile.read(clusterDirectory), scenario.maxLostNodeCount())) {
      if (options.steps().contains(SimulationOptions.Step.LOAD) && files.readLoaded().isEmpty()) {
        var step = new LoadStep(options, createPlan(0));
        files.writeLoaded(options.shard(), step.loadPopulation());
        if (options.shard().count() == 1) {
          step.prepareCluster(observer);
        }
      }
      if (options
          .steps()
          .containsAll(Set.of(SimulationOptions.Step.LOAD, SimulationOptions.Step.RUN))) {
        createBarrier(files.readLastRunNumber()).exchangeValues("load", "loaded");
      }
      if (options.steps().contains(SimulationOptions.Step.RUN)) {
        applyZoneDelays();
        runLoad(observer, cpus);
      }
      if (options.steps().contains(SimulationOptions.Step.CHECK) && options.shard().count() > 1) {
        ShardFiles.gatherFiles(files, createBarrier(files.readLastRunNumber()));
        if (options.shard().index() > 0) {
          return Optional.empty();
        }
      }
      return options.steps().equals(Set.of(SimulationOptions.Step.LOAD))
          ? Optional.empty()
          : Optional.of(createReport(observer));
    }
  }

  private ShardBarrier createBarrier(int runNumber) throws IOException {
    return new ShardBarrier(ClusterFile.read(clusterDirectory), runNumber, options.shard());
  }

  /** The population is loaded without them. */
  private void applyZoneDelays() throws IOException {
    ZoneLayout zones = scenario.cluster().zones();
    if (zones.roundTripMillis().isEmpty()) {
      return;
    }
    for (String nodeId : processes.listNodeIds()) {
      if (!zones.names().contains(processes.readZone(nodeId))) {
        throw new IllegalArgumentException(
            "node %s is in none of the zones %s; use a new --dir".formatted(nodeId, zones.names()));
      }
    }
    processes.getProxy().setZones(zones);
  }

  private void resumeCluster(int localNodeCount) throws IOException, InterruptedException {
    if (localNodeCount == 0) {
      if (scenario.needsProxy() || scenario.cluster().restartsBeforeRun()) {
        throw new IllegalArgumentException(
            "network faults and cluster.restartsBeforeRun need a cluster on this machine");
      }
    } else if (scenario.needsProxy()) {
      LOG.info("Restarting the nodes behind a proxy");
      processes.stopCluster();
      processes.startBehindProxy(localNodeCount, List.of());
    } else if (processes.findProcesses().isEmpty()) {
      LOG.info("Starting the nodes in {}", clusterDirectory);
      processes.startNodes(List.of());
    }
  }

  private void startCluster(CpuLayout cpus) throws IOException, InterruptedException {
    LOG.info("Starting {} nodes in {}", scenario.cluster().nodeCount(), clusterDirectory);
    int basePort = options.basePort() == null ? processes.reserveBasePort() : options.basePort();
    List<String> arguments = new ArrayList<>(scenario.cluster().startOptions());
    arguments.add("--nodes=" + scenario.cluster().nodeCount());
    arguments.add("--base-port=" + basePort);
    scenario.cluster().zones().names().forEach(zone -> arguments.add("--zones=" + zone));
    if (scenario.syncs().http3()) {
      arguments.add("--set=http3=true");
    }
    if (scenario.aging().dayCount() > 0) {
      arguments.add("--clock=simulated");
    }
    arguments.add("--cpus-per-node=" + cpus.cpusPerNode());
    arguments.add("--first-cpu=" + cpus.firstCpu());
    if (scenario.needsProxy()) {
      processes.startBehindProxy(scenario.cluster().nodeCount(), arguments);
    } else {
      processes.createCluster(arguments);
    }
  }

  private RunPlan createPlan(int runNumber) throws IOException {
    // The start of the day is the same on every machine that loads a shard.
    PopulationSpec population =
        runNumber == 0
            ? scenario
                .population()
                .toSpec(options.seed(), Instant.now().truncatedTo(ChronoUnit.DAYS))
            : readLoaded().spec();
    return new RunPlan(
        scenario,
        population,
        runNumber,
        options.seed(),
        clusterDirectory.toString(),
        files.getHistoryDirectory().toString());
  }

  private SimulationDirectory.Loaded readLoaded() throws IOException {
    SimulationDirectory.Loaded loaded =
        files
            .readLoaded()
            .orElseThrow(() -> new IOException("no population is loaded; run --steps load first"));
    if (!loaded.spec().size().equals(scenario.population())
        || !loaded.devices().equals(scenario.devices())) {
      throw new IllegalArgumentException(
          "the cluster holds %s and %s, but the scenario needs %s and %s; use a new --dir"
              .formatted(
                  loaded.spec().size(),
                  loaded.devices(),
                  scenario.population(),
                  scenario.devices()));
    }
    return loaded;
  }

  private void runLoad(ClusterObserver observer, CpuLayout cpus)
      throws IOException, InterruptedException {
    RunPlan plan = createPlan(files.reserveRunNumber());
    var population = new Population(plan.population());
    try (RecordedTransport transport = plan.openTransport(UnaryOperator.identity());
        RecordedTransport deviceTransport =
            plan.openTransport(defaults -> defaults.withConnections(false, 1))) {
      var admin = new AdminClient(transport.getTransport(), plan.readClusterFile().adminToken());
      var sources = new Sources(population, admin);
      var watermarks = new Watermarks(population, sources, transport.getTransport(), admin);
      watermarks.sendHeartbeats();

      observer.awaitApplied(Watermarks.readClusterTime(admin));
      observer.awaitRecomputed();
      var context =
          new EventContext(
              plan,
              population,
              transport,
              deviceTransport,
              admin,
              sources,
              watermarks,
              processes,
              observer);
      try (var run = new TimedRun(context, options, createBarrier(plan.runNumber()))) {
        List<PhaseResult> phases = run.runPhases(launcher, cpus);
        files.writeResult(
            new SimulationDirectory.ShardResult(
                plan, options.shard(), Hardware.describeHardware(cpus), phases));
      }
    }
  }

  private Report createReport(ClusterObserver observer) throws IOException, InterruptedException {
    SimulationDirectory.Loaded loaded = readLoaded();
    int runNumber = files.readLastRunNumber();
    List<SimulationDirectory.ShardResult> results = files.readResults(runNumber);
    boolean checks = options.steps().contains(SimulationOptions.Step.CHECK);
    if (results.isEmpty() || (checks && results.size() != results.getFirst().shard().count())) {
      throw new IOException(
          "%s lacks a shard's result of run %d".formatted(files.root(), runNumber));
    }
    StorageUse storage = null;
    if (scenario.measureStorage() && options.shard().count() == 1) {
      // Before a compaction, the files lack buffered rows and hold obsolete ones.
      LOG.info("Compacting");
      storage = StorageUse.of(observer.compactNodes(), files, loaded);
    }
    return new Report(results, storage, checks ? checkHistory(observer, loaded) : null);
  }

  private CheckReport checkHistory(ClusterObserver observer, SimulationDirectory.Loaded loaded)
      throws IOException, InterruptedException {
    var population = new Population(loaded.spec());
    LOG.info("Reading the cluster back");
    Findings findings = Checker.auditCluster(files.getHistoryDirectory(), population, observer);
    if (options.clusterDirectory() == null) {
      // The check needs the memory and the CPU time that idle nodes would use.
      processes.stopCluster();
    }
    LOG.info("Checking the history");
    return Checker.checkHistory(
        files.getHistoryDirectory(), population, loaded.loadedAt(), findings);
  }
}
