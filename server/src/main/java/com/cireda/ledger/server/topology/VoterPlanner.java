package com.cireda.ledger.server.topology;

import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.topology.Topology.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the log's voters: five of five or more active nodes, and otherwise three. */
public final class VoterPlanner {
  private VoterPlanner() {}

  /**
   * Prefers live nodes, then new zones, then current voters, then the leader. Keeps a sole voter,
   * which only a new history replaces, and any voters that would become fewer than three. A
   * reachable majority matters more than zones.
   */
  public static Set<String> planVoters(
      Topology topology, Set<String> voterIds, String leaderId, Liveness liveness) {
    var candidates = new ArrayList<>(topology.members());
    candidates.removeIf(member ->
        !voterIds.contains(member.id())
            && (member.state() != State.ACTIVE || !liveness.isReachable(member.id())));
    if (voterIds.size() == 1 || candidates.size() < LogConfig.MIN_REPLICATED_VOTER_COUNT) {
      return voterIds;
    }
    Comparator<Member> byReachability =
        Comparator.comparing(member -> !liveness.isReachable(member.id()));
    Comparator<Member> byState =
        Comparator.comparing((Member member) -> liveness.isDead(member.id()))
            .thenComparing(member -> member.state() != State.ACTIVE);
    Comparator<Member> byRole =
        Comparator.comparing((Member member) -> !voterIds.contains(member.id()))
            .thenComparing(byReachability)
            .thenComparing(member -> !member.id().equals(leaderId));
    return Stream.of(byState, byState.thenComparing(byReachability))
        .map(beforeZones -> chooseVoters(candidates, beforeZones, byRole))
        .filter(ids -> ids.stream().filter(liveness::isReachable).count() > ids.size() / 2)
        .findFirst()
        .orElse(voterIds);
  }

  private static Set<String> chooseVoters(
      List<Member> members, Comparator<Member> beforeZones, Comparator<Member> afterZones) {
    var candidates = new ArrayList<>(members);
    int voterCount = chooseVoterCount(candidates);
    var chosen = new ArrayList<Member>();
    Comparator<Member> preference =
        beforeZones
            .thenComparingLong(member -> countInZone(chosen, member))
            .thenComparing(afterZones);
    while (chosen.size() < voterCount) {
      Member best = Collections.min(candidates, preference);
      candidates.remove(best);
      chosen.add(best);
    }
    return chosen.stream().map(Member::id).collect(Collectors.toSet());
  }

  /** A draining voter stays only if the alternative is fewer than three voters. */
  private static int chooseVoterCount(List<Member> candidates) {
    return candidates.stream().filter(member -> member.state() == State.ACTIVE).count() >= 5
        ? 5
        : 3;
  }

  private static long countInZone(List<Member> members, Member member) {
    return members.stream()
        .filter(other -> other.address().zone().equals(member.address().zone()))
        .count();
  }
}
