package com.cireda.ledger.server.topology;

import static com.cireda.ledger.server.topology.TestNodes.createAddresses;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.topology.Topology.State;
import com.cireda.ledger.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private static final int PARTITION_COUNT = 64;

  private final TestNodes nodes = new TestNodes();
  private Set<String> voterIds = Set.of();
  private int moveCount;

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,1", "4,1", "5,1", "6,3", "6,2", "12,3", "12,4", "24,3", "33,1"})
  void initialPlacementIsBalancedAndSpreadOverZones(int nodeCount, int zoneCount) {
    Topology topology = createTopology(nodeCount, zoneCount);

    assertBalanced(topology, Math.min(3, nodeCount), Math.min(3, zoneCount));
    assertThat(Topology.decode(topology.encode())).isEqualTo(topology);
  }

  @Test
  void growingAndShrinkingMoveOnlyTheNecessaryReplicas() {
    List<NodeAddress> added = createAddresses(6, 3).subList(3, 6);

    Topology grown = planUntilStable(withState(createTopology(3, 3), added, State.ACTIVE));
    assertBalanced(grown, 3, 3);
    assertThat(moveCount).isEqualTo(96);

    Topology shrunk = planUntilStable(withState(grown, added, State.DRAINING));
    assertThat(added).allMatch(node -> shrunk.findPartitions(node.id()).isEmpty());
    assertThat(moveCount).isEqualTo(192);
  }

  @ParameterizedTest
  @CsvSource({"6,32,32", "12,10,20", "24,0,11"})
  void votersOfALargeClusterHoldFewerReplicas(int nodeCount, int voterMin, int otherMax) {
    voterIds = Set.of("n1", "n2", "n3", "n4", "n5");
    Topology topology = planUntilStable(createTopology(nodeCount, 3));

    for (Member member : topology.members()) {
      int replicaCount = topology.findPartitions(member.id()).size();
      if (voterIds.contains(member.id())) {
        assertThat(replicaCount).isBetween(voterMin, voterMin + 3);
      } else {
        assertThat(replicaCount).isBetween(otherMax - 3, otherMax + 1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3,22", "6,12", "24,4"})
  void noNodeRanksFirstForFarMoreThanItsShareOfPartitions(int nodeCount, long maxCount) {
    Map<String, Long> firstCounts =
        createTopology(nodeCount, 3).rankReplicas().stream()
            .collect(Collectors.groupingBy(List::getFirst, Collectors.counting()));

    assertThat(firstCounts.values()).allMatch(count -> count <= maxCount);
  }

  @Test
  void singleNodeGrowsToThreeReplicas() {
    assertBalanced(
        planUntilStable(withState(createTopology(1, 1), createAddresses(3, 1), State.ACTIVE)),
        3,
        1);
  }

  @Test
  void replicaStaysUntilItsReplacementServes() {
    Topology initial = createTopology(3, 1);
    nodes.copyingIds.add("n4");

    Topology waiting = planUntilStable(withState(initial, createAddresses(4, 1), State.ACTIVE));

    assertThat(waiting.findPartitions("n4")).isNotEmpty();
    assertThat(waiting.placements())
        .map(Topology.Placement::replicas)
        .isEqualTo(initial.placements().stream().map(Topology.Placement::replicas).toList());
  }

  @Test
  void deadZoneIsReplacedAndUsedAgainWhenItReturns() {
    nodes.deadIds.addAll(Set.of("n1", "n4"));

    Topology repaired = planUntilStable(createTopology(6, 3));
    assertThat(nodes.deadIds).allMatch(id -> repaired.findPartitions(id).isEmpty());
    assertThat(repaired.placements()).allMatch(placement -> placement.replicas().size() == 3);

    nodes.deadIds.clear();
    assertBalanced(planUntilStable(repaired), 3, 3);
  }

  @Test
  void deadNodeKeepsItsReplicasWhenNoOtherNodeCanTakeThem() {
    Topology topology = createTopology(3, 1);
    nodes.deadIds.add("n2");
    assertThat(planUntilStable(topology)).isEqualTo(topology);
  }

  @Test
  void votersFollowTheNodeCountAndSpreadOverZones() {
    assertThat(planVoters(createTopology(2, 1), "n2")).containsExactly("n2");
    assertThat(planVoters(createTopology(4, 1), "n2", "n3", "n4"))
        .containsExactlyInAnyOrder("n2", "n3", "n4");
    assertThat(planVoters(createTopology(9, 3), "n1", "n4", "n7"))
        .hasSize(5)
        .filteredOn(Set.of("n1", "n4", "n7")::contains)
        .hasSize(2);
  }

  @Test
  void deadVoterIsReplacedOnlyIfALiveNodeIsAvailable() {
    nodes.deadIds.add("n3");
    assertThat(planVoters(createTopology(3, 1), "n1", "n2", "n3"))
        .containsExactlyInAnyOrder("n1", "n2", "n3");
    assertThat(planVoters(createTopology(4, 1), "n1", "n2", "n3"))
        .containsExactlyInAnyOrder("n1", "n2", "n4");
  }

  @Test
  void drainingVoterIsReplaced() {
    Topology topology = withState(createTopology(4, 1), createAddresses(1, 1), State.DRAINING);
    assertThat(planVoters(topology, "n1", "n2", "n3")).containsExactlyInAnyOrder("n2", "n3", "n4");
  }

  @Test
  void drainingVoterLeavesFiveVotersEvenIfItsOnlyReplacementIsDead() {
    Topology topology = withState(createTopology(6, 1), createAddresses(1, 1), State.DRAINING);
    nodes.deadIds.add("n6");
    assertThat(planVoters(topology, "n1", "n2", "n3", "n4", "n5")).hasSize(3).doesNotContain("n1");
  }

  @Test
  void votersNeverPassThroughOneOrTwo() {
    assertThat(planVoters(createTopology(5, 1), "n1")).containsExactly("n1");
    nodes.deadIds.add("n3");
    assertThat(planVoters(createTopology(3, 1), "n1", "n2")).containsExactlyInAnyOrder("n1", "n2");
    assertThat(planVoters(createTopology(1, 1), "n1", "n2", "n3"))
        .as("voters that are not members yet")
        .hasSize(3);
  }

  @Test
  void plannedVotersHaveAReachableMajority() {
    Topology topology = withState(createTopology(5, 2), createAddresses(1, 2), State.DRAINING);
    nodes.unreachableIds.addAll(Set.of("n3", "n5"));

    assertThat(planVoters(topology, "n1", "n2", "n3", "n4", "n5"))
        .containsExactlyInAnyOrder("n2", "n3", "n4");
  }

  @Test
  void addedNodeGetsItsShareWhileAnotherIsDown() {
    nodes.unreachableIds.add("n2");

    assertBalanced(
        planUntilStable(withState(createTopology(3, 1), createAddresses(4, 1), State.ACTIVE)),
        3,
        1);
  }

  @Test
  void repairAvoidsANodeWhoseDiskFillsDuringItsCopies() {
    Topology initial = createTopology(6, 1);
    nodes.deadIds.add("n1");
    Topology started = PlacementPlanner.planNext(initial, voterIds, nodes);
    assertThat(started.findPartitions("n4")).isNotEqualTo(initial.findPartitions("n4"));
    nodes.copyingIds.add("n4");
    nodes.fullDiskIds.add("n4");

    Topology repaired = planUntilStable(started);

    assertThat(repaired.hasMoves()).isFalse();
    assertThat(repaired.findPartitions("n1")).isEmpty();
    assertThat(initial.findPartitions("n4")).containsAll(repaired.findPartitions("n4"));
  }

  @ParameterizedTest
  @CsvSource({"n4, n5", "n5, n4"})
  void deadVoterIsNotReplacedByANodeWithAFullDisk(String fullId, String expectedId) {
    nodes.deadIds.add("n3");
    nodes.fullDiskIds.add(fullId);

    assertThat(planVoters(createTopology(5, 1), "n1", "n2", "n3"))
        .containsExactlyInAnyOrder("n1", "n2", expectedId);
  }

  @Test
  void growthToThreeZonesGivesEveryPartitionASecondZoneBeforeAnyGetsAThird() {
    var added =
        List.of(
            new NodeAddress("n4", "z1", "host4", 1, 2, 3),
            new NodeAddress("n5", "z2", "host5", 1, 2, 3));
    Topology topology = withState(createTopology(3, 1), added, State.ACTIVE);
    assertThat(topology.listSingleZonePartitions()).hasSize(PARTITION_COUNT);

    // Each step starts four copies on each added node, and the next one finishes them.
    for (int step = 0; step <= PARTITION_COUNT / 8; step++) {
      topology = PlacementPlanner.planNext(topology, voterIds, nodes);
    }

    assertThat(topology.listSingleZonePartitions()).isEmpty();
  }

  @Test
  @KnownIssue(value = "RC9", failure = "no zone has a majority")
  void votersThatAnEarlierReleaseMovedIntoOneZoneAreSpreadWhileAZoneIsDead() {
    Topology topology = createTopology(4, 3);
    nodes.deadIds.add("n3");

    assertThat(topology.spreadsVoters(planVoters(topology, "n1", "n2", "n4")))
        .as("no zone has a majority")
        .isTrue();
  }

  private Set<String> planVoters(Topology topology, String... voterIds) {
    return VoterPlanner.planVoters(topology, Set.of(voterIds), voterIds[0], nodes).targetIds();
  }

  private static Topology createTopology(int nodeCount, int zoneCount) {
    return PlacementPlanner.planInitial(
        createAddresses(nodeCount, zoneCount), Set.of(), PARTITION_COUNT);
  }

  private static Topology withState(Topology topology, List<NodeAddress> addresses, State state) {
    Topology changed = topology;
    for (NodeAddress address : addresses) {
      changed = changed.withMember(new Member(address, state));
    }
    return changed;
  }

  private Topology planUntilStable(Topology start) {
    Topology topology = start;
    for (int step = 0; step < 1000; step++) {
      Topology next = PlacementPlanner.planNext(topology, voterIds, nodes);
      if (next.equals(topology)) {
        return topology;
      }
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        List<String> before = topology.getPlacement(partition).replicas();
        List<String> after = next.getPlacement(partition).replicas();
        assertThat(after).hasSizeGreaterThanOrEqualTo(before.size());
        moveCount += before.equals(after) ? 0 : 1;
      }
      topology = next;
    }
    throw new AssertionError("the plan does not converge");
  }

  private static void assertBalanced(Topology topology, int replicaCount, int zoneCount) {
    for (Topology.Placement placement : topology.placements()) {
      assertThat(placement.listHolders()).hasSize(replicaCount).doesNotHaveDuplicates();
      assertThat(
              placement.replicas().stream()
                  .map(id -> topology.findMember(id).orElseThrow().address().zone())
                  .distinct())
          .hasSize(zoneCount);
    }
    var loads =
        topology.members().stream()
            .mapToInt(member -> topology.findPartitions(member.id()).size())
            .summaryStatistics();
    assertThat(loads.getMax() - loads.getMin()).isLessThanOrEqualTo(1);
  }
}
