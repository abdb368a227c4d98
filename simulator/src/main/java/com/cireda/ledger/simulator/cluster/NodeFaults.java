package com.cireda.ledger.simulator.cluster;

import com.cireda.ledger.simulator.scenario.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;

/** Applies faults to the nodes of a cluster on this machine. */
public record NodeFaults(ClusterProcesses processes) {
  /**
   * Returns after {@code duration}. A node that the fault stopped stays down until {@link
   * ClusterProcesses#startNodes}.
   */
  public void disruptNode(String nodeId, Event.Fault fault, Duration duration)
      throws IOException, InterruptedException {
    switch (fault) {
      case KILL -> {
        processes.killNode(nodeId);
        Thread.sleep(duration);
      }
      case POWER_LOSS -> {
        processes.signalNode(nodeId, "STOP");
        try {
          Thread.sleep(duration);
        } finally {
          processes.killNode(nodeId);
        }
        processes.dropUnsyncedWrites(nodeId);
      }
      case RESTART -> {
        processes.stopNodes(List.of("--node", nodeId));
        Thread.sleep(duration);
      }
      case PAUSE -> {
        processes.signalNode(nodeId, "STOP");
        try {
          Thread.sleep(duration);
        } finally {
          processes.signalNode(nodeId, "CONT");
        }
      }
      case WIPE -> {
        processes.killNode(nodeId);
        PathUtils.deleteDirectory(processes.getDataDirectory(nodeId));
        Thread.sleep(duration);
      }
      case DELAY, PACKET_LOSS, LOW_BANDWIDTH ->
          processes.getProxy().degradeLink(nodeId, fault, duration);
      case ROLLBACK -> rollBackData(nodeId, duration);
      case PARTITION, PARTITION_OUTBOUND, PARTITION_INBOUND ->
          partitionNode(nodeId, fault, duration);
    }
  }

  private void rollBackData(String nodeId, Duration age) throws IOException, InterruptedException {
    Path dataDirectory = processes.getDataDirectory(nodeId);
    Path savedDirectory = dataDirectory.resolveSibling("saved-data");
    processes.killNode(nodeId);
    PathUtils.copyDirectory(dataDirectory, savedDirectory);
    processes.startNodes(List.of("--node", nodeId));
    Thread.sleep(age);
    processes.killNode(nodeId);
    PathUtils.deleteDirectory(dataDirectory);
    Files.move(savedDirectory, dataDirectory);
  }

  private void partitionNode(String nodeId, Event.Fault fault, Duration duration)
      throws IOException, InterruptedException {
    Set<PartitionProxy.Route> routes = new HashSet<>();
    for (String otherId : processes.listNodeIds()) {
      if (fault != Event.Fault.PARTITION_INBOUND) {
        routes.add(new PartitionProxy.Route(nodeId, otherId));
      }
      if (fault != Event.Fault.PARTITION_OUTBOUND) {
        routes.add(new PartitionProxy.Route(otherId, nodeId));
      }
    }
    processes.getProxy().blockRoutes(routes);
    try {
      Thread.sleep(duration);
    } finally {
      processes.getProxy().unblockRoutes(routes);
    }
  }
}
