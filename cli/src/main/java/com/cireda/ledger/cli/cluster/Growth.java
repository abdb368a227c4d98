package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.server.runtime.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The nodes of the history that succeeds a sole voter's, that voter first.
 *
 * @param voterCandidateIds those that may vote; the log is created only once all its voters run
 */
record Growth(List<String> nodeIds, List<String> voterCandidateIds) {
  /**
   * Returns nothing unless {@code addedIds} take a cluster with one voter to three nodes or more.
   *
   * @param startsNodes whether the command starts every node, also one that is down
   */
  static Optional<Growth> planGrowth(
      OperatorClient.Status status, List<String> addedIds, boolean startsNodes) {
    List<String> nodeIds =
        Stream.concat(
                status.nodes().stream()
                    .sorted(Comparator.comparing(node -> !node.voter()))
                    .map(NodeStatus.Member::id),
                addedIds.stream())
            .distinct()
            .toList();
    if (status.voterCount() != 1 || nodeIds.size() < LogConfig.MIN_REPLICATED_VOTER_COUNT) {
      return Optional.empty();
    }
    List<String> unreachableIds =
        status.nodes().stream()
            .filter(node -> !node.reachable() && !node.voter())
            .map(NodeStatus.Member::id)
            .toList();
    List<String> candidateIds =
        nodeIds.stream().filter(id -> !unreachableIds.contains(id)).toList();
    if (candidateIds.size() >= LogConfig.MIN_REPLICATED_VOTER_COUNT) {
      return Optional.of(new Growth(nodeIds, candidateIds));
    }
    if (startsNodes) {
      return Optional.of(new Growth(nodeIds, nodeIds));
    }
    throw new IllegalArgumentException(
        "growing from one voter needs three running nodes, and %s is unreachable; start it, or add two nodes at once"
            .formatted(String.join(", ", unreachableIds)));
  }
}
