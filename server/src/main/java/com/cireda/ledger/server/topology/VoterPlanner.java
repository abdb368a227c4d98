package com.cireda.ledger.server.topology;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.raft.VoterSteps;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.topology.Topology.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the log's voters: five of five or more active nodes, and otherwise three. In three or
 * more zones no zone gets a majority of them, at any step, so every commit is stored in two zones.
 */
public final class VoterPlanner {
  /**
   * The voters to move to. Both sets are the current voters if there is nothing to do now.
   *
   * @param nextIds the voters after the first addition, removal or replacement
   */
  public record Plan(Set<String> targetIds, Set<String> nextIds) {}

  private final Topology topology;
  private final Set<String> voterIds;
  private final String leaderId;
  private final Liveness liveness;
  private final Set<String> reachableIds;

  /** The voters, and the nodes that can be added. */
  private final List<Member> candidates;

  private VoterPlanner(
      Topology topology, Set<String> voterIds, String leaderId, Liveness liveness) {
    this.topology = topology;
    this.voterIds = voterIds;
    this.leaderId = leaderId;
    this.liveness = liveness;
    reachableIds =
        topology.members().stream()
            .map(Member::id)
            .filter(liveness::isReachable)
            .collect(Collectors.toSet());
    candidates =
        topology.members().stream()
            .filter(member ->
                voterIds.contains(member.id())
                    || (isActive(member)
                        && reachableIds.contains(member.id())
                        && !liveness.lacksStorage(member.id())))
            .toList();
  }

  /**
   * Plans the best voters that the reachable nodes can change to. Keeps a sole voter, which only a
   * new history replaces, and any voters that would become fewer than three.
   */
  public static Plan planVoters(
      Topology topology, Set<String> voterIds, String leaderId, Liveness liveness) {
    var unchanged = new Plan(voterIds, voterIds);
    if (voterIds.size() == 1) {
      return unchanged;
    }
    var planner = new VoterPlanner(topology, voterIds, leaderId, liveness);
    // A draining zone counts here, but its voter leaves even if the others cannot be spread.
    Optional<Plan> spreadPlan =
        Zones.isMultiZone(topology.members().stream().map(Member::zone))
            ? planner.findPlan(planner.listSpreadTargets().filter(topology::spreadsVoters), true)
            : Optional.empty();
    return spreadPlan
        .or(() -> planner.findPlan(planner.listTargets(), topology.requiresTwoZones()))
        .orElse(unchanged);
  }

  /**
   * Three voters in three zones survive any zone's loss, which no four voters do. Four live nodes
   * keep a dead fifth voter: their quorum is three either way, and its return can complete one.
   */
  private Stream<Set<String>> listSpreadTargets() {
    Predicate<Member> isLive = member -> isActive(member) && !liveness.isDead(member.id());
    Stream<Integer> liveVoterCounts =
        candidates.stream().filter(isLive).count() > 4 ? Stream.of(5, 3, 4) : Stream.of(3);
    return Stream.concat(
        liveVoterCounts.flatMap(count -> listChoices(isLive, count)),
        Stream.of(5, 3, 4).flatMap(count -> listChoices(VoterPlanner::isActive, count)));
  }

  /**
   * A draining voter stays only if the alternative is fewer than three voters. Voters that cannot
   * grow to five can still replace a dead one.
   */
  private Stream<Set<String>> listTargets() {
    boolean hasFiveNodes = candidates.stream().filter(VoterPlanner::isActive).count() >= 5;
    return Stream.of(5, 3)
        .filter(count -> count == 5 ? hasFiveNodes : !hasFiveNodes || voterIds.size() < 5)
        .flatMap(count -> listChoices(_ -> true, count));
  }

  /**
   * Prefers live nodes, then new zones, then current voters, then the leader. The second choice
   * puts reachability before zones.
   */
  private Stream<Set<String>> listChoices(Predicate<Member> isEligible, int voterCount) {
    List<Member> eligible = candidates.stream().filter(isEligible).toList();
    Comparator<Member> byReachability =
        Comparator.comparing(member -> !reachableIds.contains(member.id()));
    Comparator<Member> byState =
        Comparator.comparing((Member member) -> liveness.isDead(member.id()))
            .thenComparing(member -> !isActive(member));
    Comparator<Member> byRole =
        Comparator.comparing((Member member) -> !voterIds.contains(member.id()))
            .thenComparing(byReachability)
            .thenComparing(member -> !member.id().equals(leaderId));
    return eligible.size() < voterCount
        ? Stream.empty()
        : Stream.of(byState, byState.thenComparing(byReachability))
            .map(beforeZones -> chooseVoters(eligible, voterCount, beforeZones, byRole));
  }

  private static Set<String> chooseVoters(
      List<Member> members,
      int voterCount,
      Comparator<Member> beforeZones,
      Comparator<Member> afterZones) {
    var remaining = new ArrayList<>(members);
    var chosen = new ArrayList<Member>();
    Comparator<Member> preference =
        beforeZones
            .thenComparingLong(member -> countInZone(chosen, member))
            .thenComparing(afterZones);
    while (chosen.size() < voterCount) {
      Member best = Collections.min(remaining, preference);
      remaining.remove(best);
      chosen.add(best);
    }
    return chosen.stream().map(Member::id).collect(Collectors.toSet());
  }

  /** Returns the plan for the first of {@code targets} to which a sequence of changes leads. */
  private Optional<Plan> findPlan(Stream<Set<String>> targets, boolean keepsSpread) {
    return targets
        .flatMap(targetIds ->
            findNextVoters(voterIds, targetIds, keepsSpread, new HashSet<>()).stream()
                .map(nextIds -> new Plan(targetIds, nextIds)))
        .findFirst();
  }

  /** Searches depth-first for a sequence of changes, and returns the result of its first. */
  private Optional<Set<String>> findNextVoters(
      Set<String> currentIds,
      Set<String> targetIds,
      boolean keepsSpread,
      Set<Set<String>> visited) {
    if (currentIds.equals(targetIds)) {
      return Optional.of(targetIds);
    }
    return listChanges(currentIds, targetIds).stream()
        .filter(nextIds ->
            !keepsSpread || topology.spreadsVoters(nextIds) || !topology.spreadsVoters(currentIds))
        .filter(nextIds -> isFeasible(currentIds, nextIds) && visited.add(nextIds))
        .filter(nextIds -> findNextVoters(nextIds, targetIds, keepsSpread, visited).isPresent())
        .findFirst();
  }

  /** Lists replacements, then additions, then removals. Unreachable voters leave first. */
  private List<Set<String>> listChanges(Set<String> currentIds, Set<String> targetIds) {
    List<String> addedIds = targetIds.stream().filter(id -> !currentIds.contains(id)).toList();
    List<String> removedIds =
        currentIds.stream()
            .filter(id -> !targetIds.contains(id))
            .sorted(
                Comparator.<String, Boolean>comparing(leaderId::equals)
                    .thenComparing(reachableIds::contains))
            .toList();
    return Stream.concat(
            removedIds.stream()
                .flatMap(removed -> addedIds.stream().map(added -> Set.of(added, removed))),
            Stream.concat(addedIds.stream(), removedIds.stream()).map(Set::of))
        .map(changedIds ->
            Stream.concat(currentIds.stream(), changedIds.stream())
                .filter(id -> currentIds.contains(id) != changedIds.contains(id))
                .collect(Collectors.toSet()))
        .toList();
  }

  private boolean isFeasible(Set<String> currentIds, Set<String> nextIds) {
    return nextIds.size() >= LogConfig.MIN_REPLICATED_VOTER_COUNT
        && VoterSteps.planSteps(listPeers(currentIds), listPeers(nextIds), leaderId, reachableIds)
            .stream()
            .allMatch(step ->
                step.hasReachableMajority(reachableIds)
                    && step.isSufficientlyAnnounced(reachableIds));
  }

  /** The order of steps does not depend on addresses. */
  private static List<Peer> listPeers(Set<String> nodeIds) {
    return nodeIds.stream().map(nodeId -> new Peer(nodeId, "", 0)).toList();
  }

  private static boolean isActive(Member member) {
    return member.state() == State.ACTIVE;
  }

  private static long countInZone(List<Member> members, Member member) {
    return members.stream().filter(other -> other.zone().equals(member.zone())).count();
  }
}
