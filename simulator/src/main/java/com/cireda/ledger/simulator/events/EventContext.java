package com.cireda.ledger.simulator.events;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.feeds.Sources;
import com.cireda.ledger.simulator.feeds.Watermarks;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.population.Fact;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.tablets.SimulatedDevice;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * The coordinator's access to the cluster.
 *
 * @param deviceTransport opens a connection per request
 */
public record EventContext(
    RunPlan plan,
    Population population,
    RecordedTransport transport,
    RecordedTransport deviceTransport,
    AdminClient admin,
    Sources sources,
    Watermarks watermarks,
    ClusterProcesses processes,
    ClusterObserver observer) {

  private static final int MAX_BATCH_ROW_COUNT = 2000;

  /** Registers a device whose only visit is to {@code memberId}. It sends no invalid actions. */
  SimulatedDevice createDevice(String deviceId, String memberId) {
    Instant visitStart = Watermarks.readClusterTime(admin).plus(Duration.ofDays(2));
    String token = admin.registerDevice(deviceId, deviceId);
    admin.scheduleVisits(List.of(new Visit(deviceId, deviceId, memberId, visitStart, false)));
    return new SimulatedDevice(
        plan,
        deviceTransport,
        deviceTransport.getTransport()::execute,
        deviceId,
        token,
        Set.of(),
        plan.scenario().clientFaults().withoutInvalidActions());
  }

  /** Sends {@code facts}, with one request per source unless they exceed a batch. */
  void sendFacts(List<Fact> facts) throws IOException {
    Map<String, List<Fact>> bySourceId =
        facts.stream()
            .collect(Collectors.groupingBy(Fact::sourceId, TreeMap::new, Collectors.toList()));
    for (Map.Entry<String, List<Fact>> batch : bySourceId.entrySet()) {
      for (List<Fact> rows :
          batch.getValue().stream().gather(Gatherers.windowFixed(MAX_BATCH_ROW_COUNT)).toList()) {
        transport.getTransport().execute(sources.createRowsRequest(batch.getKey(), rows));
      }
    }
  }

  /** Opens a transport whose requests are not in the history. */
  Transport openUnrecordedTransport() {
    return new Transport(transport.getTransport().getOptions().withListener(_ -> {}));
  }
}
