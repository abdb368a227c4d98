package com.cireda.ledger.simulator.events;

import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.population.MislinkedMember;
import com.cireda.ledger.simulator.scenario.Event;
import com.cireda.ledger.simulator.tablets.SimulatedDevice;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Sends relevant rows to one large chart while its tablet syncs. Active and idle periods alternate,
 * so that one run shows the effect on the other tablets.
 */
final class LargeChartRunner implements EventRunner {
  private static final int ACTION_COUNT = 8;
  private static final int WARMUP_SYNC_COUNT = 20;

  private final String name;
  private final Event.LargeChart settings;
  private final EventContext context;
  private final MislinkedMember member;
  private final SimulatedDevice device;

  LargeChartRunner(String name, Event.LargeChart settings, EventContext context)
      throws IOException, InterruptedException {
    this.name = name;
    this.settings = settings;
    this.context = context;
    String memberId = name + "-" + context.plan().runNumber();
    member = new MislinkedMember(context.population(), memberId);
    context.admin().post("/v1/members", Map.of("members", List.of(member.getMember())));
    context.sendFacts(member.generateWrongFacts(settings.factCount()));
    device = context.createDevice(memberId, memberId);
    for (int count = 0; count < WARMUP_SYNC_COUNT; count++) {
      context.sendFacts(List.of(member.generateNextResult()));
      syncDevice();
    }
  }

  @Override
  public void runEvent(Phase phase, Meter meter) throws IOException, InterruptedException {
    double period = settings.periodSeconds();
    for (double start = settings.atSeconds() + period;
        start + period <= phase.seconds();
        start += 2 * period) {
      runActivePeriod(start, meter);
      meter.addSample(
          "activePeriod." + name, meter.toNanoTime(start), meter.sleepUntil(start + period));
    }
  }

  private void runActivePeriod(double startSeconds, Meter meter)
      throws IOException, InterruptedException {
    try (var tasks = new TaskGroup()) {
      tasks.startTask(() -> {
        // A random offset, so that syncs meet rows at every distance.
        RandomGenerator random = context.plan().createRandom(name, (long) startSeconds);
        for (int index = 0; index < settings.periodSeconds() * settings.syncsPerSecond(); index++) {
          long dueNanos =
              meter.sleepUntil(
                  startSeconds + (index + random.nextDouble() / 2) / settings.syncsPerSecond());
          meter.addSample("events." + name + ".ownSyncs", dueNanos, syncDevice());
        }
      });
      for (int index = 0; index < settings.periodSeconds() * settings.rowsPerSecond(); index++) {
        meter.sleepUntil(startSeconds + index / settings.rowsPerSecond());
        var rows = List.of(member.generateNextResult());
        tasks.startTask(() -> context.sendFacts(rows));
      }
      tasks.awaitAll();
    }
  }

  /** Returns the {@link System#nanoTime} of the reply. */
  private long syncDevice() throws InterruptedException {
    long endNanos = device.runSync(System.nanoTime(), 1, new Meter(Instant.now()));
    device.prepareSync(ACTION_COUNT);
    return endNanos;
  }
}
