package com.cireda.ledger.simulator.run;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.feeds.FeedWorker;
import com.cireda.ledger.simulator.feeds.PopulationLoader;
import com.cireda.ledger.simulator.feeds.Sources;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.tablets.Roster;
import com.cireda.ledger.simulator.tablets.VisitSchedule;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads one shard of the population, with progress messages. */
record LoadStep(SimulationOptions options, RunPlan plan) {
  private static final Logger LOG = LoggerFactory.getLogger(LoadStep.class);
  private static final long PROGRESS_SECONDS = 10;

  /** A node adds new visits to its backlog within this time. */
  private static final Duration BACKLOG_DELAY = Duration.ofSeconds(2);

  SimulationDirectory.Loaded loadPopulation() throws IOException, InterruptedException {
    var population = new Population(plan.population());
    ClusterFile cluster = plan.readClusterFile();
    try (RecordedTransport recorded = plan.openTransport(UnaryOperator.identity());
        var unrecorded = new Transport(FeedWorker.configureBulk(cluster.toTransportOptions()));
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var admin = new AdminClient(recorded.getTransport(), cluster.adminToken());
      var sources = new Sources(population, admin);
      // Watermarks come first, because a source's recovery re-evaluates every member.
      new Watermarks(population, sources, recorded.getTransport(), admin).sendHeartbeats();
      var loader = new PopulationLoader(population, sources, unrecorded, cluster.adminToken());
      Runnable logProgress =
          () ->
              LOG.info(
                  "Loaded {} members and {} facts", loader.getMemberCount(), loader.getFactCount());
      var _ =
          timer.scheduleAtFixedRate(
              logProgress, PROGRESS_SECONDS, PROGRESS_SECONDS, TimeUnit.SECONDS);
      loader.loadShard(options.shard());
      logProgress.run();
      Instant loadedAt =
          Watermarks.readClusterTime(new AdminClient(unrecorded, cluster.adminToken()));
      return new SimulationDirectory.Loaded(
          plan.scenario().devices(), plan.population(), loadedAt, loader.getFactCount());
    }
  }

  /** Does the work that each run on a copy of the loaded cluster would otherwise start with. */
  void prepareCluster(ClusterObserver observer) throws IOException, InterruptedException {
    observer.awaitRecomputed();
    if (!plan.scenario().syncs().visit().isEnabled()) {
      return;
    }
    Scenario.Devices devices = plan.scenario().devices();
    try (RecordedTransport transport = plan.openTransport(FeedWorker::configureBulk)) {
      var admin = new AdminClient(transport.getTransport(), plan.readClusterFile().adminToken());
      new VisitSchedule(plan, new Roster(plan.population(), devices))
          .scheduleVisits(
              admin,
              Slice.ALL.listIndexes(devices.countAll()),
              Watermarks.readClusterTime(admin),
              false);
    }
    Thread.sleep(BACKLOG_DELAY);
    observer.awaitPrepared();
  }
}
