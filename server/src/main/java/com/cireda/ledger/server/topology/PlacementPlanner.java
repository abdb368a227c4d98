package com.cireda.ledger.server.topology;

import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.topology.Topology.Placement;
import com.cireda.ledger.server.topology.Topology.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next step toward a placement with three replicas of each partition, in as many zones
 * as possible, evenly spread. A replica is dropped only after its replacement serves.
 */
public final class PlacementPlanner {
  public static final int REPLICA_COUNT = 3;

  /** Bounds the copies that one node has queued, so that plans can follow failures. */
  private static final int MAX_INCOMING_PER_NODE = 4;

  /** Up to this many nodes nearly all are voters, so replicas are spread evenly over all. */
  private static final int MAX_EVEN_NODE_COUNT = 6;

  private final Liveness liveness;
  private final List<Placement> placements;
  private final Map<String, Member> members = new HashMap<>();
  private final List<String> targets;
  private final long targetZoneCount;

  // By node id, kept in step with placements. A load is in replicas.
  private final Map<String, Integer> finalLoads = new HashMap<>();
  private final Map<String, Integer> incomingCounts = new HashMap<>();

  private PlacementPlanner(Topology topology, Set<String> voterIds, Liveness liveness) {
    this.liveness = liveness;
    placements = new ArrayList<>(topology.placements());
    placements.forEach(placement -> addToCounts(placement, 1));
    topology.members().forEach(member -> members.put(member.id(), member));
    targets =
        topology.members().stream()
            .map(Member::id)
            .filter(id -> isEligible(id) && liveness.isReachable(id) && !liveness.lacksStorage(id))
            .toList();
    targetZoneCount = countZones(targets);
    int voterLoad = computeVoterLoad(topology);
    voterIds.forEach(id -> finalLoads.merge(id, voterLoad, Integer::sum));
  }

  /**
   * Returns how many replicas a vote counts as. A voter stores every entry and feeds the other
   * nodes' tails, so its work grows with the cluster: of 64 partitions, it holds 8 replicas fewer
   * than other nodes among 12, and none among 24.
   */
  private static int computeVoterLoad(Topology topology) {
    int nodeCount = (int) topology.countActiveMembers();
    return nodeCount <= MAX_EVEN_NODE_COUNT
        ? 0
        : topology.placements().size() * (nodeCount - MAX_EVEN_NODE_COUNT) / (4 * nodeCount);
  }

  /** Returns the topology of a new cluster, with version 0. */
  public static Topology planInitial(
      List<NodeAddress> nodes, Set<String> voterIds, int partitionCount) {
    var allServing =
        new Liveness() {
          @Override
          public boolean isReachable(String nodeId) {
            return true;
          }

          @Override
          public boolean isDead(String nodeId) {
            return false;
          }

          @Override
          public boolean isServing(String nodeId, int partition) {
            return true;
          }
        };
    Topology topology =
        Topology.NONE.withPlacements(Collections.nCopies(partitionCount, Placement.of(List.of())));
    for (NodeAddress node : nodes) {
      topology = topology.withMember(new Member(node, State.ACTIVE));
    }
    for (Topology previous = Topology.NONE; !topology.equals(previous); ) {
      previous = topology;
      topology = planNext(topology, voterIds, allServing);
    }
    return topology;
  }

  /** Returns a topology equal to {@code topology} if there is nothing to do now. */
  public static Topology planNext(Topology topology, Set<String> voterIds, Liveness liveness) {
    var planner = new PlacementPlanner(topology, voterIds, liveness);
    planner.finishMoves();
    planner.startMoves(planner::planRepair);
    planner.startMoves(planner::planSecondZone);
    planner.startMoves(planner::planImprovement);
    return topology.withPlacements(planner.placements);
  }

  private void finishMoves() {
    for (int partition = 0; partition < placements.size(); partition++) {
      Placement placement = placements.get(partition);
      String incoming = placement.incoming();
      if (incoming != null && !isEligible(incoming)) {
        setPlacement(partition, Placement.of(placement.replicas()));
      } else if (incoming != null && liveness.isServing(incoming, partition)) {
        setPlacement(partition, Placement.of(placement.listFinalReplicas()));
      } else if (incoming != null && liveness.lacksStorage(incoming)) {
        setPlacement(partition, Placement.of(placement.replicas()));
      }
    }
  }

  private void startMoves(IntFunction<Optional<Placement>> planMove) {
    for (int partition = 0; partition < placements.size(); partition++) {
      if (placements.get(partition).incoming() == null) {
        setPlacement(partition, planMove.apply(partition).orElse(placements.get(partition)));
      }
    }
  }

  private void setPlacement(int partition, Placement placement) {
    addToCounts(placements.set(partition, placement), -1);
    addToCounts(placement, 1);
  }

  private void addToCounts(Placement placement, int change) {
    placement.listFinalReplicas().forEach(id -> finalLoads.merge(id, change, Integer::sum));
    if (placement.incoming() != null) {
      incomingCounts.merge(placement.incoming(), change, Integer::sum);
    }
  }

  /** Replaces a dead or draining replica, or adds a missing one. */
  private Optional<Placement> planRepair(int partition) {
    List<String> replicas = placements.get(partition).replicas();
    String outgoing = replicas.stream().filter(id -> !isEligible(id)).findFirst().orElse(null);
    if (outgoing == null && replicas.size() >= REPLICA_COUNT) {
      return Optional.empty();
    }
    return listMoves(replicas, outgoing).min(orderByBenefit()).filter(this::hasFreeCopySlot);
  }

  /** A partition in one zone is lost with that zone, so it gets the free copy slots first. */
  private Optional<Placement> planSecondZone(int partition) {
    return targetZoneCount > 1 && countZones(placements.get(partition).replicas()) == 1
        ? planImprovement(partition)
        : Optional.empty();
  }

  /** Moves a replica if that adds a zone, or keeps the zones and narrows a load difference. */
  private Optional<Placement> planImprovement(int partition) {
    List<String> replicas = placements.get(partition).replicas();
    // Copying from the last serving replica would delay every read of the partition.
    if (!replicas.stream().allMatch(this::isEligible)
        || replicas.stream().filter(id -> liveness.isServing(id, partition)).count()
            < placements.get(partition).countMajority()) {
      return Optional.empty();
    }
    long zoneCount = countZones(replicas);
    boolean isSpread = zoneCount >= Math.min(replicas.size(), targetZoneCount);
    return replicas.stream()
        .flatMap(outgoing -> listMoves(replicas, outgoing))
        // Saves counting the zones of every move, on the leader, when there is nothing to do.
        .filter(move -> !isSpread || getLoadDifference(move) > 1)
        .min(orderByBenefit())
        .filter(move -> {
          long gainedZoneCount = countZones(move.listFinalReplicas()) - zoneCount;
          return gainedZoneCount > 0 || (gainedZoneCount == 0 && getLoadDifference(move) > 1);
        })
        .filter(this::hasFreeCopySlot);
  }

  private Stream<Placement> listMoves(List<String> replicas, @Nullable String outgoing) {
    return targets.stream()
        .filter(target -> !replicas.contains(target))
        .map(target -> new Placement(replicas, target, outgoing));
  }

  private Comparator<Placement> orderByBenefit() {
    return Comparator.<Placement>comparingLong(move -> countZones(move.listFinalReplicas()))
        .thenComparingLong(this::getLoadDifference)
        .reversed();
  }

  private boolean hasFreeCopySlot(Placement move) {
    return incomingCounts.getOrDefault(move.incoming(), 0) < MAX_INCOMING_PER_NODE;
  }

  private long getLoadDifference(Placement move) {
    return (long) finalLoads.getOrDefault(move.outgoing(), 0)
        - finalLoads.getOrDefault(move.incoming(), 0);
  }

  private long countZones(List<String> nodeIds) {
    return nodeIds.stream()
        .filter(this::isEligible)
        .map(id -> Objects.requireNonNull(members.get(id)).address().zone())
        .distinct()
        .count();
  }

  private boolean isEligible(String nodeId) {
    Member member = members.get(nodeId);
    return member != null && member.state() == State.ACTIVE && !liveness.isDead(nodeId);
  }
}
