package com.cireda.ledger.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import com.cireda.ledger.server.config.NodeAddress;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How the nodes of a cluster on one machine are launched.
 *
 * @param heapMiB heap limit of each node; 0 derives it from the machine's memory
 * @param cpusPerNode CPUs that each node is pinned to; 0 disables pinning
 * @param firstCpu the first node's first CPU; the other nodes follow consecutively
 * @param jvmOptions options that follow, and so override, the packaged ones
 * @param removedNodeIds those of the {@code nodeCount} nodes that have left the cluster
 * @param zones the zones over which the nodes are placed round-robin; if empty, all are in one
 */
record LocalSettings(
    int nodeCount,
    int basePort,
    int heapMiB,
    int cpusPerNode,
    int firstCpu,
    List<String> jvmOptions,
    List<String> removedNodeIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> zones) {
  static final String HOST = "127.0.0.1";

  private static final int PORT_COUNT = 100;
  private static final int MAX_NODE_COUNT = PORT_COUNT / 3;
  private static final int MAX_BASE_PORT = 65_536 - PORT_COUNT;
  private static final int MIN_DEFAULT_HEAP_MIB = 256;
  private static final int MAX_DEFAULT_HEAP_MIB = 6144;

  static final LocalSettings DEFAULTS =
      new LocalSettings(3, 8443, 0, 0, 0, List.of(), List.of(), List.of());

  LocalSettings {
    checkRange("--nodes", nodeCount, 1, MAX_NODE_COUNT);
    checkRange("--base-port", basePort, 1, MAX_BASE_PORT);
    checkRange("--heap-mib", heapMiB, 0, Integer.MAX_VALUE);
    checkRange("--cpus-per-node", cpusPerNode, 0, Short.MAX_VALUE);
    checkRange("--first-cpu", firstCpu, 0, Short.MAX_VALUE);
    jvmOptions = jvmOptions.stream().filter(option -> !option.isEmpty()).toList();
    removedNodeIds = List.copyOf(requireNonNullElse(removedNodeIds, List.of()));
    zones = List.copyOf(requireNonNullElse(zones, List.of()));
  }

  /** Returns the nodes n1, n2, ..., whose gateways listen on consecutive ports from basePort. */
  List<NodeAddress> getNodes() {
    return IntStream.range(0, nodeCount)
        .mapToObj(this::createAddress)
        .filter(node -> !removedNodeIds.contains(node.id()))
        .toList();
  }

  /** Includes {@code nodeIds}, each of which is a known id or the next unused one. */
  LocalSettings withNodes(List<String> nodeIds) {
    int count = nodeCount;
    for (String nodeId : nodeIds) {
      if (nodeId.equals(createAddress(count).id())) {
        count++;
      } else if (IntStream.range(0, count).noneMatch(i -> createAddress(i).id().equals(nodeId))) {
        throw new IllegalArgumentException(
            "the next node on this machine is " + createAddress(count).id() + ", not " + nodeId);
      }
    }
    List<String> removed = removedNodeIds.stream().filter(id -> !nodeIds.contains(id)).toList();
    return new LocalSettings(
        count, basePort, heapMiB, cpusPerNode, firstCpu, jvmOptions, removed, zones);
  }

  LocalSettings withoutNodes(List<String> nodeIds) {
    List<String> removed = Stream.concat(removedNodeIds.stream(), nodeIds.stream()).toList();
    return new LocalSettings(
        nodeCount, basePort, heapMiB, cpusPerNode, firstCpu, jvmOptions, removed, zones);
  }

  List<String> getNodeJvmOptions() {
    List<String> options = new ArrayList<>();
    String heapSize = (heapMiB == 0 ? computeDefaultHeapMiB() : heapMiB) + "m";
    options.add("-Xmx" + heapSize);
    if (cpusPerNode > 0) {
      // A node with its own CPUs has its own memory too. Page faults in a growing heap made
      // collections pause for up to 130 ms.
      options.addAll(List.of("-Xms" + heapSize, "-XX:+AlwaysPreTouch"));
    }
    options.addAll(jvmOptions);
    return options;
  }

  /** Returns the command prefix that pins {@code node} to its CPUs, if pinning is enabled. */
  List<String> getPinningCommand(NodeAddress node) {
    if (cpusPerNode == 0) {
      return List.of();
    }
    int first = firstCpu + (node.httpPort() - basePort) * cpusPerNode;
    return List.of("taskset", "--cpu-list", first + "-" + (first + cpusPerNode - 1));
  }

  private NodeAddress createAddress(int index) {
    int port = basePort + index;
    return new NodeAddress(
        "n" + (index + 1),
        zones.isEmpty() ? "local" : zones.get(index % zones.size()),
        HOST,
        port,
        port + MAX_NODE_COUNT,
        port + 2 * MAX_NODE_COUNT);
  }

  /** Divides a quarter of the machine's memory among the nodes. */
  private long computeDefaultHeapMiB() {
    long memoryMiB =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return Math.clamp(memoryMiB / 4 / nodeCount, MIN_DEFAULT_HEAP_MIB, MAX_DEFAULT_HEAP_MIB);
  }

  private static void checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s must be between %d and %d: %d".formatted(option, min, max, value));
    }
  }
}
