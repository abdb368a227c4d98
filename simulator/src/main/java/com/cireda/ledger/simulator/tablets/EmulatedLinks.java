package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.network.LinkEmulator;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** A transport through the {@link LinkEmulator} for each link class. */
final class EmulatedLinks implements AutoCloseable {
  private final Map<String, Scenario.LinkClass> classes;
  private final LinkEmulator emulator;
  private final Map<String, RecordedTransport> transports = new LinkedHashMap<>();
  private final RandomGenerator random;

  EmulatedLinks(RunPlan plan, UnaryOperator<TransportOptions> configuration)
      throws IOException, InterruptedException {
    classes = plan.scenario().link().classes();
    random = plan.createRandom("linkClass", 0);
    List<URI> gateways = plan.readClusterFile().toTransportOptions().gateways();
    emulator =
        new LinkEmulator(
            List.copyOf(classes.values()), gateways, plan.createRandom("packetLoss", 0));
    for (String name : classes.keySet()) {
      String address = LinkEmulator.getAddress(transports.size());
      List<URI> urls =
          gateways.stream()
              .map(gateway -> URI.create("https://" + address + ":" + gateway.getPort()))
              .toList();
      transports.put(
          name, plan.openTransport(options -> configuration.apply(options).withGateways(urls)));
    }
  }

  /** Moves {@code device} to a random class, which it returns. */
  Scenario.LinkClass assignClass(SimulatedDevice device) {
    double draw =
        random.nextDouble(classes.values().stream().mapToDouble(Scenario.LinkClass::share).sum());
    var remaining = classes.entrySet().iterator();
    Map.Entry<String, Scenario.LinkClass> selected;
    do {
      selected = remaining.next();
      draw -= selected.getValue().share();
    } while (draw >= 0 && remaining.hasNext());
    device.setLink(selected.getKey(), Objects.requireNonNull(transports.get(selected.getKey())));
    return selected.getValue();
  }

  /** Adds what the emulator has counted since the last call. */
  void addCounts(Meter meter) {
    List<String> names = List.copyOf(classes.keySet());
    for (int index = 0; index < names.size(); index++) {
      String prefix = "link." + names.get(index) + ".";
      emulator.takeCounts(index).forEach((name, count) -> meter.addCount(prefix + name, count));
    }
  }

  @Override
  public void close() {
    transports.values().forEach(RecordedTransport::close);
  }
}
