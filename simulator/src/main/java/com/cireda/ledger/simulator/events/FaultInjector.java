package com.cireda.ledger.simulator.events;

import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.cluster.NodeFaults;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.scenario.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects node faults. Each ends when every node that no other fault affects serves again. */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  private static final String ZONE_PREFIX = "zone:";

  private final EventContext context;
  private final ClusterProcesses processes;
  private final RandomGenerator random;

  FaultInjector(String name, EventContext context) {
    this.context = context;
    processes = context.processes();
    random = context.plan().createRandom(name, 0);
  }

  /** Draws every kind of fault once before repeating any. */
  void injectRandomFaults(Event.RandomFaults settings, Phase phase, Meter meter)
      throws IOException, InterruptedException {
    List<Event.Fault> faults = new ArrayList<>();
    while (meter.getElapsedSeconds() < phase.seconds()) {
      if (faults.isEmpty()) {
        faults.addAll(settings.faults());
        Collections.shuffle(faults, random);
      }
      Event.Fault fault = faults.removeLast();
      // No system survives the loss of every copy of its data.
      List<String> targets =
          settings.targets().stream()
              .map(target -> target.equals("all") && fault.losesData() ? "any" : target)
              .toList();
      double durationSeconds = random.nextDouble() * settings.maxDurationSeconds();
      injectFault(new Event.NodeFault(0, fault, selectOne(targets), durationSeconds), meter);
      meter.sleepFor(random.nextDouble() * settings.maxGapSeconds());
    }
  }

  void injectFault(Event.NodeFault event, Meter meter) throws IOException, InterruptedException {
    List<String> nodeIds = selectNodes(event.target());
    String description =
        "%s %s (%s)"
            .formatted(
                event.fault().name().toLowerCase(Locale.ROOT),
                String.join(",", nodeIds),
                event.target());
    LOG.info("Fault at {} s: {}", Math.round(meter.getElapsedSeconds()), description);
    long startNanos = System.nanoTime();
    processes.markDisrupted(nodeIds);
    Duration duration = Duration.ofNanos((long) (event.durationSeconds() * 1e9));
    TaskGroup.runForEach(
        nodeIds,
        nodeIds.size(),
        nodeId -> new NodeFaults(processes).disruptNode(nodeId, event.fault(), duration));
    meter.addSample("faultDuration", startNanos, System.nanoTime());
    processes.recoverNodes(nodeIds);
    meter.addSample("fault." + description, startNanos, System.nanoTime());
  }

  private List<String> selectNodes(String target) throws IOException, InterruptedException {
    List<String> nodeIds = processes.listUndisruptedIds();
    return switch (target) {
      case "all" -> nodeIds;
      case "any" -> List.of(selectOne(nodeIds));
      case "leader" -> List.of(context.observer().awaitLeaderId());
      case "follower" -> {
        String leaderId = context.observer().awaitLeaderId();
        yield List.of(selectOne(nodeIds.stream().filter(id -> !id.equals(leaderId)).toList()));
      }
      case "leaderZone" -> listZoneNodes(processes.readZone(context.observer().awaitLeaderId()));
      default ->
          target.startsWith(ZONE_PREFIX)
              ? listZoneNodes(target.substring(ZONE_PREFIX.length()))
              : List.of(target);
    };
  }

  private List<String> listZoneNodes(String zone) throws IOException {
    List<String> nodeIds = new ArrayList<>();
    for (String nodeId : processes.listUndisruptedIds()) {
      if (processes.readZone(nodeId).equals(zone)) {
        nodeIds.add(nodeId);
      }
    }
    if (nodeIds.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no running node in zone " + zone);
    }
    return nodeIds;
  }

  private String selectOne(List<String> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
