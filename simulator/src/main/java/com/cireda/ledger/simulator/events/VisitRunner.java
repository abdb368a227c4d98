package com.cireda.ledger.simulator.events;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.scenario.Event;
import java.io.IOException;

/**
 * Runs visits with the client's own tablet, on members outside the population. Their requests are
 * not in the history; {@link VisitRound} checks each reply as it arrives.
 */
record VisitRunner(String name, Event.Visits settings, EventContext context)
    implements EventRunner {
  @Override
  public void runEvent(Phase phase, Meter meter) throws IOException, InterruptedException {
    ClusterFile cluster = context.plan().readClusterFile();
    try (Transport transport = context.openUnrecordedTransport()) {
      var admin = new AdminClient(transport, cluster.adminToken());
      String sourceId = context.population().getMember(0).identifiers().getFirst().sourceId();
      TaskGroup.runForEach(
          Slice.ALL.listIndexes(settings.deviceCount()),
          settings.deviceCount(),
          deviceIndex -> {
            for (int round = 0; meter.getElapsedSeconds() < phase.seconds(); round++) {
              String id =
                  "%s-%d-%d-%d-%d"
                      .formatted(
                          name, context.plan().runNumber(), phase.index(), deviceIndex, round);
              new VisitRound(
                      id,
                      sourceId,
                      transport,
                      admin,
                      context.plan().createRandom(id, 0),
                      meter,
                      "events." + name)
                  .runSteps();
            }
          });
    }
  }
}
