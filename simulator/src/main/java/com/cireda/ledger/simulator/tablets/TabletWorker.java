package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.feeds.FeedWorker;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.measure.SlowSyncBudget;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.measure.Worker;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Hosts a slice of the devices, and syncs them on an open-loop schedule. */
public final class TabletWorker implements Worker {
  private static final int SETUP_CONCURRENCY = 16;
  private static final int UNSCHEDULED_VISIT_COUNT = 3;

  private final RunPlan plan;
  private final Scenario.Syncs syncs;
  private final Roster roster;
  private final VisitSchedule schedule;
  private final List<Integer> deviceIndexes;
  private final Map<Integer, SimulatedDevice> devices = new ConcurrentHashMap<>();
  private final ShapedLink link;
  private final RecordedTransport transport;
  private final SyncClient client;
  private @Nullable EmulatedLinks emulatedLinks;

  /** Registers the devices, and leaves each with its packages and a queue of actions. */
  public TabletWorker(RunPlan plan, Slice slice) throws IOException, InterruptedException {
    this.plan = plan;
    syncs = plan.scenario().syncs();
    roster = new Roster(plan.population(), plan.scenario().devices());
    schedule = new VisitSchedule(plan, roster);
    deviceIndexes = slice.listIndexes(plan.scenario().devices().countAll());
    ClusterFile cluster = plan.readClusterFile();
    link = new ShapedLink(plan.scenario().link(), cluster.toTransportOptions().gateways());
    int eventLoopCount =
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), syncs.workerCount());
    boolean isPlain = syncs.client() == Scenario.Client.PLAIN;
    // Real tablets share neither connections nor knowledge of failed gateways.
    UnaryOperator<TransportOptions> configuration =
        options ->
            options
                .withGateways(link.getGateways())
                .withConnections(syncs.online() || syncs.keepsConnections(), eventLoopCount)
                .withHttp3(syncs.http3())
                .withFailover(Duration.ofMillis(syncs.hedgeDelayMillis()), Duration.ZERO)
                .withTimeouts(
                    isPlain ? PlainClient.ATTEMPT_TIMEOUT : options.timeouts().attempt(),
                    RecordedTransport.REQUEST_TIMEOUT);
    transport = plan.openTransport(configuration);
    client =
        isPlain
            ? new PlainClient(
                transport.getTransport(),
                cluster.toTransportOptions().withGateways(link.getGateways()))
            : transport.getTransport()::execute;
    try (RecordedTransport setup = plan.openTransport(FeedWorker::configureBulk)) {
      var admin = new AdminClient(setup.getTransport(), cluster.adminToken());
      prepareDevices(admin, slice);
      if (!plan.scenario().link().classes().isEmpty()) {
        emulatedLinks = new EmulatedLinks(plan, configuration);
        for (int index : deviceIndexes) {
          scheduleExtraVisits(
              admin,
              index,
              emulatedLinks
                  .assignClass(Objects.requireNonNull(devices.get(index)))
                  .extraMemberCount());
        }
      }
    }
  }

  private void scheduleExtraVisits(AdminClient admin, int deviceIndex, int memberCount) {
    if (memberCount > 0) {
      Instant start = Watermarks.readClusterTime(admin).plus(Duration.ofDays(1));
      int visitedCount = plan.population().size().visitedMemberCount();
      admin.scheduleVisits(
          plan.createRandom("extraVisits", deviceIndex)
              .ints(0, visitedCount)
              .distinct()
              .limit(Math.min(memberCount, visitedCount))
              .mapToObj(member ->
                  new Visit(
                      "x-" + deviceIndex + "-" + member,
                      schedule.formatClinicianId(deviceIndex),
                      Population.formatMemberId(member),
                      start,
                      false))
              .toList());
    }
  }

  /** Keeps a long poll open until shortly before {@code endNanos}, and syncs on each signal. */
  private void followNews(SimulatedDevice device, long endNanos, Meter meter)
      throws InterruptedException {
    while (syncs.online()) {
      if (device.hasUnreadReply()) {
        device.prepareSync(syncs.actionCount());
      }
      if (!device.awaitNews(Duration.ofNanos(endNanos - System.nanoTime()).minusSeconds(2))) {
        return;
      }
      device.runSync(System.nanoTime(), 1, meter);
    }
  }

  private void prepareDevices(AdminClient admin, Slice slice)
      throws IOException, InterruptedException {
    TaskGroup.runForEach(
        deviceIndexes, 4 * SETUP_CONCURRENCY, index -> registerDevice(admin, index));
    Instant now = Watermarks.readClusterTime(admin);
    schedule.scheduleVisits(admin, deviceIndexes, now, false);
    int concurrency =
        plan.scenario().link().hasLimit() ? 16 * SETUP_CONCURRENCY : SETUP_CONCURRENCY / 2;
    // Full syncs compile the hot paths on both sides. They precede the download, or their
    // decisions would conflict with the queued actions of other devices.
    List<Integer> warmupIndexes =
        slice.listIndexes(Math.min(syncs.warmupCount(), plan.scenario().devices().count()));
    TaskGroup.runForEach(
        warmupIndexes,
        concurrency,
        index -> {
          syncUntimed(index, syncs.actionCount());
          syncUntimed(index, 0);
        });
    TaskGroup.runForEach(
        deviceIndexes, concurrency, index -> syncUntimed(index, syncs.actionCount()));
    schedule.scheduleVisits(admin, deviceIndexes, now, true);
  }

  private void registerDevice(AdminClient admin, int deviceIndex) {
    String deviceId = "d%d-%d".formatted(plan.runNumber(), deviceIndex);
    Set<String> sharedMemberIds =
        roster.listMembers(deviceIndex).stream()
            .filter(roster::isShared)
            .map(Population::formatMemberId)
            .collect(Collectors.toSet());
    String token = admin.registerDevice(deviceId, schedule.formatClinicianId(deviceIndex));
    devices.put(
        deviceIndex,
        new SimulatedDevice(
            plan,
            transport,
            client,
            deviceId,
            token,
            sharedMemberIds,
            plan.scenario().clientFaults()));
  }

  private void syncUntimed(int deviceIndex, int nextActionCount)
      throws IOException, InterruptedException {
    SimulatedDevice device = Objects.requireNonNull(devices.get(deviceIndex));
    device.runSync(
        System.nanoTime(),
        syncs.getCheckedShare(
            syncs.isRelativeToCapacity() ? Double.POSITIVE_INFINITY : syncs.perSecond()),
        new Meter(Instant.now()));
    device.prepareSync(nextActionCount);
  }

  @Override
  public void runPhase(Phase phase, Meter meter) throws IOException, InterruptedException {
    RandomGenerator random = plan.createRandom("arrivals", phase.index());
    double[] load =
        Arrivals.computeOffsets(syncs.arrival(), phase.syncsPerSecond(), phase.seconds(), random);
    double[] cooldown =
        Arrivals.computeOffsets(
            Scenario.Arrival.POISSON,
            syncs.cooldownPerSecond(),
            phase.isFull() ? syncs.cooldownSeconds() : 0,
            random);
    double[] offsets =
        DoubleStream.concat(
                Arrays.stream(load),
                Arrays.stream(cooldown).map(offset -> phase.seconds() + offset))
            .toArray();
    var budget = new SlowSyncBudget(plan, phase);
    Scenario.Devices settings = plan.scenario().devices();
    boolean usesWarmupDevices = !phase.isFull() && settings.warmupCount() > 0;
    int firstIndex = usesWarmupDevices ? settings.count() : 0;
    int deviceCount = usesWarmupDevices ? settings.warmupCount() : settings.count();
    TaskGroup.runForEach(
        deviceIndexes.stream()
            .filter(index -> index >= firstIndex && index < firstIndex + deviceCount)
            .toList(),
        deviceIndexes.size(),
        index -> runDevice(index, index - firstIndex, deviceCount, offsets, phase, budget, meter));
    if (emulatedLinks != null) {
      emulatedLinks.addCounts(meter);
    }
    if (syncs.online()) {
      try (var observer = new ClusterObserver(plan.readClusterFile())) {
        for (String unit : List.of("records", "bytes")) {
          meter.addCount(
              "idle.stored." + unit, observer.sumMetric("cireda_idle_sync_" + unit + "_total"));
        }
      }
    }
    // Decoding a reply costs more than its sync's I/O, so it waits for the end of the timed part.
    TaskGroup.runForEach(
        devices.values().stream().filter(SimulatedDevice::hasUnreadReply).toList(),
        Runtime.getRuntime().availableProcessors(),
        device -> device.prepareSync(syncs.actionCount()));
  }

  /** Runs the syncs at {@code firstSyncIndex} and at every {@code stride} after it. */
  private void runDevice(
      int deviceIndex,
      int firstSyncIndex,
      int stride,
      double[] offsets,
      Phase phase,
      SlowSyncBudget budget,
      Meter meter)
      throws IOException, InterruptedException {
    SimulatedDevice device = Objects.requireNonNull(devices.get(deviceIndex));
    boolean skipsOverlapping =
        syncs.skipOverlapping() || !phase.isFull() || plan.scenario().search().enabled();
    long busyUntilNanos = meter.toNanoTime(0);
    for (int index = firstSyncIndex; index < offsets.length; index += stride) {
      if (budget.isExhausted()) {
        meter.addCount("sync.abandoned", 1);
        return;
      }
      followNews(device, meter.toNanoTime(offsets[index]), meter);
      long dueNanos = meter.sleepUntil(offsets[index]);
      if (dueNanos - busyUntilNanos >= 0) {
        meter.addSample("dispatchLag", dueNanos, System.nanoTime());
      } else if (skipsOverlapping) {
        meter.addCount("sync.skipped", 1);
        budget.recordWait(Long.MAX_VALUE);
        continue;
      }
      try {
        if (phase.isFull() && index == firstSyncIndex) {
          openUnscheduledVisits(deviceIndex, device);
        }
        busyUntilNanos =
            device.runSync(dueNanos, syncs.getCheckedShare(phase.syncsPerSecond()), meter);
        budget.recordWait(busyUntilNanos - dueNanos);
      } catch (ApiException e) {
        // Lost writes leave a sequence gap. The run goes on, so that the checker can name them.
        meter.addFailure("device %d stopped: %s".formatted(deviceIndex, e.getMessage()));
        return;
      }
      if (index + stride < offsets.length) {
        device.prepareSync(syncs.actionCount());
      }
    }
    followNews(device, meter.toNanoTime(phase.seconds()), meter);
  }

  private void openUnscheduledVisits(int deviceIndex, SimulatedDevice device)
      throws InterruptedException {
    RandomGenerator random = plan.createRandom("unscheduled", deviceIndex);
    if (random.nextDouble() < syncs.unscheduledShare()) {
      for (int count = 0; count < UNSCHEDULED_VISIT_COUNT; count++) {
        device.openUnscheduledVisit(
            Population.formatMemberId(random.nextInt(plan.population().size().memberCount())));
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (client instanceof PlainClient plain) {
      plain.close();
    }
    transport.close();
    link.close();
    if (emulatedLinks != null) {
      emulatedLinks.close();
    }
  }
}
