package com.cireda.ledger.server.topology;

import com.cireda.ledger.server.config.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Nodes n1, n2, ... that serve every partition unless a test says otherwise. */
public final class TestNodes implements Liveness {
  final Set<String> deadIds = new HashSet<>();
  final Set<String> unreachableIds = new HashSet<>();
  final Set<String> fullDiskIds = new HashSet<>();
  final Set<String> copyingIds = new HashSet<>();

  /** Assigns the nodes to {@code zoneCount} zones in turn. */
  public static List<NodeAddress> createAddresses(int nodeCount, int zoneCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(i -> new NodeAddress("n" + (i + 1), "z" + i % zoneCount, "host" + i, 1, 2, 3))
        .toList();
  }

  @Override
  public boolean isReachable(String nodeId) {
    return !isDead(nodeId) && !unreachableIds.contains(nodeId);
  }

  @Override
  public boolean isDead(String nodeId) {
    return deadIds.contains(nodeId);
  }

  @Override
  public boolean isServing(String nodeId, int partition) {
    return isReachable(nodeId) && !copyingIds.contains(nodeId);
  }

  @Override
  public boolean lacksStorage(String nodeId) {
    return fullDiskIds.contains(nodeId);
  }
}
