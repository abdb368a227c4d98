package com.cireda.ledger.server.runtime;

import com.cireda.ledger.server.topology.PartitionNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Whether the cluster would go on serving if a zone were lost now.
 *
 * @param neededFor what the other zones lack; empty if {@code canBeLost}
 */
public record ZoneStatus(
    String zone, int nodeCount, int reachableNodeCount, boolean canBeLost, List<String> neededFor) {
  /** {@code servingIdsByPartition} has, for each partition in order, the nodes that serve it. */
  public static List<ZoneStatus> listZones(
      List<NodeStatus.Member> nodes, List<List<String>> servingIdsByPartition) {
    return nodes.stream()
        .map(NodeStatus.Member::zone)
        .distinct()
        .sorted()
        .map(zone -> describeZone(zone, nodes, servingIdsByPartition))
        .toList();
  }

  /** Returns the cause of an outage in which most voters are unreachable, with their zones. */
  public static Optional<String> describeLostMajority(List<NodeStatus.Member> nodes) {
    List<NodeStatus.Member> voters = nodes.stream().filter(NodeStatus.Member::voter).toList();
    List<NodeStatus.Member> lost = voters.stream().filter(voter -> !voter.reachable()).toList();
    if (lost.isEmpty() || voters.size() - lost.size() > voters.size() / 2) {
      return Optional.empty();
    }
    return Optional.of(
        "a majority of the log voters: %d of %d are unreachable, in the zones %s"
            .formatted(
                lost.size(),
                voters.size(),
                lost.stream().map(NodeStatus.Member::zone).distinct().sorted().toList()));
  }

  private static ZoneStatus describeZone(
      String zone, List<NodeStatus.Member> nodes, List<List<String>> servingIdsByPartition) {
    List<NodeStatus.Member> inside =
        nodes.stream().filter(node -> node.zone().equals(zone)).toList();
    List<NodeStatus.Member> remaining =
        nodes.stream().filter(node -> node.reachable() && !node.zone().equals(zone)).toList();
    var neededFor = new ArrayList<String>();
    long voterCount = nodes.stream().filter(NodeStatus.Member::voter).count();
    long remainingVoterCount = remaining.stream().filter(NodeStatus.Member::voting).count();
    if (remainingVoterCount <= voterCount / 2) {
      neededFor.add(
          "a majority of the log voters: %d of %d can vote in other zones"
              .formatted(remainingVoterCount, voterCount));
    }
    List<String> remainingIds = remaining.stream().map(NodeStatus.Member::id).toList();
    List<Integer> partitions =
        IntStream.range(0, servingIdsByPartition.size())
            .filter(partition ->
                Collections.disjoint(remainingIds, servingIdsByPartition.get(partition)))
            .boxed()
            .toList();
    if (!partitions.isEmpty()) {
      neededFor.add(NodeStatus.UNSERVED_PREFIX + PartitionNames.formatRanges(partitions));
    }
    if (remaining.stream().noneMatch(NodeStatus.Member::ready)) {
      neededFor.add("a ready gateway");
    }
    return new ZoneStatus(
        zone,
        inside.size(),
        (int) inside.stream().filter(NodeStatus.Member::reachable).count(),
        neededFor.isEmpty(),
        neededFor);
  }
}
