package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.cluster.CpuSampler;
import com.cireda.ledger.simulator.cluster.Launcher;
import com.cireda.ledger.simulator.cluster.MetricSampler;
import com.cireda.ledger.simulator.events.EventContext;
import com.cireda.ledger.simulator.events.EventRunner;
import com.cireda.ledger.simulator.events.MemberReader;
import com.cireda.ledger.simulator.feeds.RecentResults;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.scenario.Event;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this machine's workers and events through the phases of one run. */
final class TimedRun implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimedRun.class);

  /** The time that workers get to compute their schedules. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private static final double INITIAL_PROBE_RATE = 1000;
  private static final int READS_PER_MEMBER = 4;

  private final EventContext context;
  private final SimulationOptions options;
  private final ShardBarrier barrier;
  private final Scenario scenario;
  private final List<WorkerHandle> workers = new ArrayList<>();
  private final List<ProcessHandle> tabletProcesses = new ArrayList<>();
  private final Map<String, EventRunner> eventRunners = new LinkedHashMap<>();
  private final List<PhaseResult> results = new ArrayList<>();

  TimedRun(EventContext context, SimulationOptions options, ShardBarrier barrier) {
    this.barrier = barrier;
    this.context = context;
    this.options = options;
    scenario = options.scenario();
  }

  /** Returns all phases; the last one is the run's result. */
  List<PhaseResult> runPhases(Launcher launcher, CpuLayout cpus)
      throws IOException, InterruptedException {
    LOG.info("Preparing devices and feeds");
    prepareWorkers(launcher, cpus);
    Scenario.Search search = scenario.search();
    double rate = scenario.syncs().perSecond();
    if (search.enabled() && !search.probeRates().isEmpty()) {
      warmUp(search.probeRates().getFirst());
      for (double probeRate : search.probeRates()) {
        runPhase(probeRate, Phase.Kind.PROBE);
      }
    } else if (search.enabled()) {
      warmUp(rate);
      RateSearch.findRate(rate, search.initialStep(), search.precision(), this::runTrial);
    } else {
      if (scenario.syncs().isRelativeToCapacity()) {
        rate = findCapacity() * scenario.syncs().capacityShare();
      } else {
        warmUp(rate);
      }
      if (scenario.cluster().restartsBeforeRun()) {
        LOG.info("Restarting the nodes");
        context.processes().stopNodes(List.of());
        context.processes().startNodes(List.of());
      }
      runPhase(rate, Phase.Kind.FULL);
    }
    finishWorkers();
    return results;
  }

  /** Warms the nodes up, and returns the given capacity or else probes for it. */
  private double findCapacity() throws IOException, InterruptedException {
    double capacity = scenario.search().capacity();
    if (capacity > 0) {
      warmUp(capacity / 2);
      return capacity;
    }
    warmUp(INITIAL_PROBE_RATE);
    capacity =
        RateSearch.probeRate(
            INITIAL_PROBE_RATE,
            scenario.search().initialStep(),
            scenario.search().precision(),
            this::runTrial);
    if (capacity == 0) {
      finishWorkers();
      throw new IOException(
          "no probe met search.p99LimitMillis; set search.capacity or syncs.perSecond");
    }
    return capacity;
  }

  private void warmUp(double syncsPerSecond) throws IOException, InterruptedException {
    awaitPreparedMembers();
    if (scenario.syncs().warmupSeconds() > 0) {
      runPhase(awaitEarliestStart(), syncsPerSecond, Phase.Kind.WARMUP);
    }
    if (scenario.syncs().feedAloneSeconds() > 0) {
      context.observer().awaitRecomputed();
      runPhase(awaitEarliestStart(), 0, Phase.Kind.FEED);
    }
    if (scenario.syncs().hasColdMembers() && isFirstShard()) {
      LOG.info("Sending a result for each visited member");
      RecentResults.sendResults(
          context.population(),
          context.sources(),
          context.transport().getTransport(),
          context.plan().runNumber() + ".r-");
      context.observer().awaitApplied(Watermarks.readClusterTime(context.admin()));
    }
  }

  private boolean runTrial(double syncsPerSecond, boolean isProbe)
      throws IOException, InterruptedException {
    PhaseResult result = runPhase(syncsPerSecond, isProbe ? Phase.Kind.PROBE : Phase.Kind.FULL);
    return barrier.agreeOnSustained(result.phase().index(), result.isSustained(scenario));
  }

  private void finishWorkers() throws IOException, InterruptedException {
    for (WorkerHandle worker : workers) {
      worker.finishWork();
    }
  }

  private void prepareWorkers(Launcher launcher, CpuLayout cpus)
      throws IOException, InterruptedException {
    if (scenario.syncs().perSecond() > 0 || scenario.syncs().isRelativeToCapacity()) {
      startWorkers(launcher, cpus, null, scenario.syncs().workerCount());
    }
    for (Map.Entry<String, Scenario.Feed> feed : scenario.feeds().entrySet()) {
      if (feed.getValue().hasRows()) {
        startWorkers(launcher, cpus, feed.getKey(), feed.getValue().workerCount());
      }
    }
    if (isFirstShard()) {
      for (Map.Entry<String, Event> event : scenario.events().entrySet()) {
        eventRunners.put(
            event.getKey(), EventRunner.prepareRunner(event.getKey(), event.getValue(), context));
      }
    }
    TaskGroup.runForEach(workers, workers.size(), WorkerHandle::awaitPrepared);
  }

  private void startWorkers(Launcher launcher, CpuLayout cpus, @Nullable String feedName, int count)
      throws IOException {
    for (int index = 0; index < count; index++) {
      var task = new WorkerTask(context.plan(), feedName, options.shard().selectPart(index, count));
      workers.add(
          scenario.workerProcesses()
              ? new WorkerProcess(launcher, cpus, task)
              : new WorkerThread(task));
      if (feedName == null && workers.getLast() instanceof WorkerProcess worker) {
        tabletProcesses.add(worker.getProcess());
      }
    }
  }

  private PhaseResult runPhase(double syncsPerSecond, Phase.Kind kind)
      throws IOException, InterruptedException {
    context.observer().awaitRecomputed();
    awaitPreparedMembers();
    return runPhase(chooseStart(), syncsPerSecond, kind);
  }

  /** Real visits are scheduled hours before their syncs, not seconds. */
  private void awaitPreparedMembers() throws IOException, InterruptedException {
    if (scenario.syncs().visit().isEnabled()) {
      LOG.info("Waiting for the nodes to prepare the visited members");
      context.observer().awaitPrepared();
    }
  }

  private PhaseResult runPhase(Instant start, double syncsPerSecond, Phase.Kind kind)
      throws IOException, InterruptedException {
    double seconds =
        switch (kind) {
          case WARMUP -> scenario.syncs().warmupSeconds();
          case FEED -> scenario.syncs().feedAloneSeconds();
          case PROBE -> scenario.search().probeSeconds();
          case FULL -> scenario.syncs().seconds();
        };
    var phase = new Phase(results.size(), start, syncsPerSecond, seconds, kind);
    LOG.info(
        "Offering {} syncs/s for {} s from {} ({})",
        Math.round(syncsPerSecond),
        seconds,
        start,
        kind);
    var meter = new Meter(phase.start());
    var parts = new ConcurrentLinkedQueue<Measurement>();
    var cpuSampler = new CpuSampler(context.processes(), context.observer(), tabletProcesses);
    var metricSampler = new MetricSampler(context.observer());
    var loadEnd = new CountDownLatch(workers.size());
    try (var tasks = new TaskGroup()) {
      for (WorkerHandle worker : workers) {
        tasks.startTask(() -> {
          parts.add(worker.runPhase(phase));
          loadEnd.countDown();
        });
      }
      if (isFirstShard()) {
        tasks.startTask(() -> cpuSampler.samplePhase(phase, loadEnd, meter));
        tasks.startTask(() -> metricSampler.samplePhase(loadEnd, meter));
        startCoordinatorTasks(tasks, phase, loadEnd, meter);
      }
      tasks.awaitAll();
    }
    parts.add(meter.toMeasurement());
    var result = new PhaseResult(phase, Measurement.merge(List.copyOf(parts)));
    LOG.info("Sync {}", result.computeSyncWaits());
    results.add(result);
    return result;
  }

  /** Waits for the other shards. */
  private Instant awaitEarliestStart() throws IOException, InterruptedException {
    Instant earliest = Instant.now().plus(START_DELAY);
    return options.shard().count() == 1 ? earliest : barrier.agreeOnStart(results.size(), earliest);
  }

  private Instant chooseStart() throws IOException, InterruptedException {
    Instant earliest = awaitEarliestStart();
    Instant startAt = options.startAt();
    if (startAt == null
        || results.stream()
            .anyMatch(
                result -> result.phase().isFull() || result.phase().kind() == Phase.Kind.PROBE)) {
      return earliest;
    }
    if (startAt.isBefore(earliest)) {
      // Complete history files let a later run on this cluster be checked.
      finishWorkers();
      throw new IOException(
          "--start-at %s is before %s, when the workers were ready".formatted(startAt, earliest));
    }
    return startAt;
  }

  private void startCoordinatorTasks(
      TaskGroup tasks, Phase phase, CountDownLatch loadEnd, Meter meter) {
    tasks.startTask(() ->
        repeatTask(
            context.watermarks()::sendHeartbeats,
            scenario.watermarkIntervalSeconds(),
            loadEnd,
            meter));
    if (scenario.readsPerSecond() > 0) {
      var reader = new MemberReader(context, phase);
      tasks.startTask(() ->
          repeatTask(
              reader::readRandomMember,
              READS_PER_MEMBER / scenario.readsPerSecond(),
              loadEnd,
              meter));
    }
    if (phase.isFull()) {
      eventRunners.forEach((name, runner) ->
          tasks.startTask(() -> {
            meter.sleepUntil(Objects.requireNonNull(scenario.events().get(name)).atSeconds());
            runner.runEvent(phase, meter);
          }));
    }
  }

  private static void repeatTask(
      TaskGroup.Task task, double intervalSeconds, CountDownLatch end, Meter meter)
      throws IOException, InterruptedException {
    meter.sleepUntil(0);
    do {
      task.run();
    } while (!end.await((long) (intervalSeconds * 1000), TimeUnit.MILLISECONDS));
  }

  private boolean isFirstShard() {
    return options.shard().index() == 0;
  }

  @Override
  public void close() {
    workers.forEach(WorkerHandle::abortWork);
  }
}
