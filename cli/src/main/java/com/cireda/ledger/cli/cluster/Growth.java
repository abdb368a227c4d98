package com.cireda.ledger.cli.cluster;

import com.cireda.ledger.log.LogConfig;
import java.util.List;

/**
 * The nodes of the history that succeeds a sole voter's, that voter first.
 *
 * @param voterCandidateIds those that may vote; the log is created only once all its voters run
 */
record Growth(List<String> nodeIds, List<String> voterCandidateIds) {
  /**
   * Excludes {@code unreachableIds} from the vote, or throws if too few nodes remain.
   *
   * @param startsNodes whether the command starts every node, also one that is down
   */
  static Growth planGrowth(List<String> nodeIds, List<String> unreachableIds, boolean startsNodes) {
    List<String> candidateIds =
        nodeIds.stream().filter(id -> !unreachableIds.contains(id)).toList();
    if (candidateIds.size() >= LogConfig.MIN_REPLICATED_VOTER_COUNT) {
      return new Growth(nodeIds, candidateIds);
    }
    if (startsNodes) {
      return new Growth(nodeIds, nodeIds);
    }
    throw new IllegalArgumentException(
        "growing from one voter needs three running nodes, and %s is unreachable; start it, or add two nodes at once"
            .formatted(String.join(", ", unreachableIds)));
  }
}
