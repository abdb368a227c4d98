package com.cireda.ledger.simulator.events;

import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.scenario.Event;
import java.io.IOException;
import java.time.Duration;

/** Runs one event of a scenario. */
public interface EventRunner {
  /** Runs the event, which is due now, to its end. */
  void runEvent(Phase phase, Meter meter) throws IOException, InterruptedException;

  /** Creates the runner and does its untimed preparation. */
  static EventRunner prepareRunner(String name, Event event, EventContext context)
      throws IOException, InterruptedException {
    return switch (event) {
      case Event.NodeFault fault ->
          (_, meter) -> new FaultInjector(name, context).injectFault(fault, meter);
      case Event.RandomFaults faults ->
          (phase, meter) ->
              new FaultInjector(name, context).injectRandomFaults(faults, phase, meter);
      case Event.AsOfReads reads ->
          new AsOfReadRunner(name, reads, context, Watermarks.readClusterTime(context.admin()));
      case Event.FastClock clock ->
          (phase, meter) -> {
            while (meter.getElapsedSeconds() < phase.seconds()) {
              context.admin().advanceClock(Duration.ofMinutes(clock.stepMinutes()));
              context.watermarks().sendHeartbeats();
              meter.sleepFor(1);
            }
          };
      case Event.LargeChart chart -> new LargeChartRunner(name, chart, context);
      case Event.Visits visits -> new VisitRunner(name, visits, context);
      case Event.EventConsumer consumer -> new FeedConsumer(name, consumer, context);
      case Event.Merges merges -> new MergeRunner(name, merges, context);
      case Event.IdentitySplit split -> new SplitRunner(name, split, context);
      case Event.SilentSource silence -> new SilenceRunner(name, silence, context);
    };
  }
}
