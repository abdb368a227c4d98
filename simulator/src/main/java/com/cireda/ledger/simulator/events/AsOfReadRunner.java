package com.cireda.ledger.simulator.events;

import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Event;
import java.io.IOException;
import java.time.Instant;
import java.util.random.RandomGenerator;

/** Times reads as of {@code asOf} on an open-loop schedule. */
record AsOfReadRunner(String name, Event.AsOfReads settings, EventContext context, Instant asOf)
    implements EventRunner {
  @Override
  public void runEvent(Phase phase, Meter meter) throws IOException, InterruptedException {
    RandomGenerator random = context.plan().createRandom(name, phase.index());
    try (var reads = new TaskGroup()) {
      for (double offset = settings.atSeconds();
          offset < phase.seconds();
          offset += 1 / settings.perSecond()) {
        String memberId =
            Population.formatMemberId(
                random.nextInt(context.plan().population().size().visitedMemberCount()));
        long dueNanos = meter.sleepUntil(offset);
        reads.startTask(() -> {
          context.admin().get("/v1/members/" + memberId + "/recommendations?asOf=" + asOf);
          meter.addSample("events." + name + ".wait", dueNanos, System.nanoTime());
        });
      }
      reads.awaitAll();
    }
  }
}
