package com.cireda.ledger.log.raft;

import static com.cireda.ledger.log.LogConfig.MIN_REPLICATED_VOTER_COUNT;

import com.cireda.ledger.io.rpc.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a change of voters into steps. A new Ratis leader discards the old half of a joint
 * configuration even if that is uncommitted, so every majority before a step must intersect every
 * majority after it. That holds for one addition, one removal, and one replacement among an even
 * number of voters.
 */
public final class VoterSteps {
  /**
   * One change of Raft's configuration.
   *
   * @param voters the voters after this step
   * @param resultingVoters {@code voters}, or those after the next step if the two steps replace a
   *     voter
   */
  public record Step(List<Peer> voters, @Nullable Peer added, List<Peer> resultingVoters) {
    /** Ratis adds a voter only once it has caught up, so {@code added} counts as reachable. */
    public boolean hasReachableMajority(Set<String> reachableIds) {
      return countRetained(voters, reachableIds) + (added == null ? 0 : 1) > voters.size() / 2;
    }

    /**
     * Whether the step may start once {@code informedIds} have stored its announcement. They must
     * be a majority of the resulting voters, so that no minority's rollback erases it.
     */
    public boolean isSufficientlyAnnounced(Set<String> informedIds) {
      return added == null
          || countRetained(resultingVoters, informedIds) > resultingVoters.size() / 2;
    }

    private long countRetained(List<Peer> peers, Set<String> nodeIds) {
      return peers.stream()
          .filter(peer -> !peer.equals(added) && nodeIds.contains(peer.nodeId()))
          .count();
    }
  }

  private VoterSteps() {}

  /**
   * Pairs each addition with a removal. Removes the unreachable voters first and the leader last,
   * so that each step keeps a reachable majority. The last step always has {@code target}.
   */
  public static List<Step> planSteps(
      List<Peer> current, List<Peer> target, String leaderId, Set<String> reachableIds) {
    Comparator<Peer> removalOrder =
        Comparator.comparing((Peer peer) -> peer.nodeId().equals(leaderId))
            .thenComparing(peer -> reachableIds.contains(peer.nodeId()));
    var additions = new ArrayDeque<>(subtractPeers(target, current).toList());
    var removals = new ArrayDeque<>(subtractPeers(current, target).sorted(removalOrder).toList());
    List<Step> steps = new ArrayList<>();
    List<Peer> voters = current;
    do {
      Peer added = additions.poll();
      Peer removed =
          added != null && voters.size() < MIN_REPLICATED_VOTER_COUNT ? null : removals.poll();
      List<Peer> next =
          additions.isEmpty() && removals.isEmpty() ? target : changePeers(voters, added, removed);
      if (added == null || removed == null || voters.size() % 2 == 0) {
        steps.add(new Step(next, added, next));
      } else if (voters.size() > MIN_REPLICATED_VOTER_COUNT
          && !reachableIds.contains(removed.nodeId())) {
        steps.add(new Step(changePeers(voters, null, removed), null, next));
        steps.add(new Step(next, added, next));
      } else {
        steps.add(new Step(changePeers(voters, added, null), added, next));
        steps.add(new Step(next, null, next));
      }
      voters = next;
    } while (!additions.isEmpty() || !removals.isEmpty());
    return steps;
  }

  private static List<Peer> changePeers(
      List<Peer> peers, @Nullable Peer added, @Nullable Peer removed) {
    return Stream.concat(peers.stream(), Stream.ofNullable(added))
        .filter(peer -> !peer.equals(removed))
        .toList();
  }

  private static Stream<Peer> subtractPeers(List<Peer> peers, List<Peer> excluded) {
    return peers.stream()
        .filter(peer -> excluded.stream().noneMatch(other -> other.nodeId().equals(peer.nodeId())));
  }
}
