package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Splits a change of voters into steps of one voter. A new Ratis leader discards the old half of a
 * joint configuration even if that is uncommitted, which is safe only if every majority of the old
 * voters intersects every majority of the new ones.
 */
final class VoterSteps {
  private VoterSteps() {}

  /**
   * Adds first, then removes the unreachable voters, the reachable ones and the leader, so that
   * each step keeps a reachable majority. The last step is always {@code target}.
   */
  static List<List<Peer>> planSteps(
      List<Peer> current, List<Peer> target, String leaderId, Set<String> reachableIds) {
    List<List<Peer>> steps = new ArrayList<>();
    List<Peer> voters = new ArrayList<>(current);
    for (Peer added : subtractPeers(target, current)) {
      voters.add(added);
      steps.add(List.copyOf(voters));
    }
    Comparator<Peer> removalOrder =
        Comparator.comparing((Peer peer) -> peer.nodeId().equals(leaderId))
            .thenComparing(peer -> reachableIds.contains(peer.nodeId()));
    for (Peer removed : subtractPeers(current, target).stream().sorted(removalOrder).toList()) {
      voters.remove(removed);
      steps.add(List.copyOf(voters));
    }
    if (!steps.isEmpty()) {
      steps.removeLast();
    }
    steps.add(target);
    return steps;
  }

  private static List<Peer> subtractPeers(List<Peer> peers, List<Peer> excluded) {
    return peers.stream()
        .filter(peer -> excluded.stream().noneMatch(other -> other.nodeId().equals(peer.nodeId())))
        .toList();
  }
}
