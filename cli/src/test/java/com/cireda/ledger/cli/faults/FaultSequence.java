package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.simulator.cluster.ClusterObserver;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.cluster.NodeFaults;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.scenario.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Injects one fault after another, and fails if a node exits by itself. */
record FaultSequence(Path clusterDirectory, ClusterProcesses processes, Random random) {
  /** Twice the time after which a write without a quorum gets status 504. */
  private static final int MAX_DURATION_MILLIS = 10_000;

  private static final int MAX_GAP_MILLIS = 3000;

  enum Target {
    LEADER,
    FOLLOWER,
    ALL_FOLLOWERS,
    ALL
  }

  /** Draws each of {@code faults} once before repeating any, and the next once all nodes serve. */
  void injectRandomFaults(List<Event.Fault> faults, Duration duration)
      throws IOException, InterruptedException {
    List<Target> targets =
        List.of(
            Target.LEADER,
            Target.LEADER,
            Target.LEADER,
            Target.FOLLOWER,
            Target.ALL_FOLLOWERS,
            Target.ALL);
    List<Event.Fault> remaining = new ArrayList<>();
    for (Instant end = Instant.now().plus(duration); Instant.now().isBefore(end); ) {
      if (remaining.isEmpty()) {
        remaining.addAll(faults);
        Collections.shuffle(remaining, random);
      }
      Event.Fault fault = remaining.removeLast();
      Target target = targets.get(random.nextInt(targets.size()));
      // The loss of several disks can lose acknowledged writes.
      if (fault.losesData() && target != Target.LEADER) {
        target = Target.FOLLOWER;
      }
      injectFault(fault, target, Duration.ofMillis(random.nextInt(MAX_DURATION_MILLIS)));
      processes.startNodes(List.of());
    }
  }

  /** Leaves the nodes that the fault stopped down. */
  void injectFault(Event.Fault fault, Target target, Duration duration)
      throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(MAX_GAP_MILLIS));
    List<String> nodeIds = selectNodes(target);
    Map<String, ProcessHandle> others = new TreeMap<>(processes.findProcesses());
    assertThat(others).as("running nodes").containsOnlyKeys(processes.listNodeIds());
    nodeIds.forEach(others::remove);
    System.out.printf(
        "%s Fault: %s %s %s for %s%n", Instant.now(), fault, target, nodeIds, duration);

    var faults = new NodeFaults(processes);
    TaskGroup.runForEach(
        nodeIds, nodeIds.size(), nodeId -> faults.disruptNode(nodeId, fault, duration));
    assertThat(others)
        .allSatisfy((nodeId, process) ->
            assertThat(process.isAlive()).as("node %s is alive", nodeId).isTrue());
  }

  private List<String> selectNodes(Target target) throws IOException, InterruptedException {
    try (var observer = new ClusterObserver(ClusterFile.read(clusterDirectory))) {
      String leaderId = observer.awaitLeaderId();
      List<String> nodeIds = processes.listNodeIds();
      List<String> followerIds = nodeIds.stream().filter(id -> !id.equals(leaderId)).toList();
      return switch (target) {
        case LEADER -> List.of(leaderId);
        case FOLLOWER -> List.of(followerIds.get(random.nextInt(followerIds.size())));
        case ALL_FOLLOWERS -> followerIds;
        case ALL -> nodeIds;
      };
    }
  }
}
