package com.cireda.ledger.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.raft.VoterSteps;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.topology.Topology.State;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Follows the planner and the log's steps until the voters are stable. A layout has one letter per
 * node and a slash between zones: Up, uNreachable, Dead or dRaining, in upper case for a voter.
 */
class VoterZonePropertiesTest {
  private static final String NODE_SYMBOLS = "UuNnDdRr";
  private static final int MAX_CHANGE_COUNT = 8;

  @ParameterizedTest
  @CsvSource({
    "UUU/U/U,     abc",
    "Uuu/U/U,     abc",
    "Uuu/Uuu/Uuu, aabbc",
    "UU/UU/D,     aabbc",
    "UUD/UU/d,    aabb",
    "UD/UU/U,     abc",
    "UUu/UUu/D,   aabb",
    "UUu/Uuu/DDd, aabb",
    "UUU/UUu/ddd, aabb",
    "UDu/UUu/ddd, aabb",
    "UUu/UUu/uuu, aabbc",
    "UUu/UUu/Rrr, aabb",
    "Uu/U/D,      abc",
    "Uu/U/R,      aab",
    "RN/UU/N,     aabbc",
    "UUU/UU,      aaabb"
  })
  void votersSettleInTheExpectedZones(String layout, String expectedZones) {
    assertThat(
            new Cluster(layout)
                .settleVoters().stream()
                    .map(VoterZonePropertiesTest::getZone)
                    .sorted()
                    .collect(Collectors.joining()))
        .isEqualTo(expectedZones);
  }

  /** Covers every state of the nodes, and every three to six voters with a reachable majority. */
  @ParameterizedTest
  @ValueSource(
      strings = {"?/?/?", "??/?/?", "???/?/?", "??/??/?", "???/??/?", "??/??/??", "??/?/?/?"})
  void noStepGivesAZoneAMajorityAndAnExistingOneIsRepaired(String pattern) {
    var layouts = new ArrayList<String>();
    expandPattern(pattern, layouts::add);
    long settledCount = 0;
    for (String layout : layouts) {
      var cluster = new Cluster(layout);
      if (cluster.canCommit()) {
        var _ = cluster.settleVoters();
        settledCount++;
      }
    }
    assertThat(settledCount).isGreaterThan(layouts.size() / 20);
  }

  /** Omits the layouts that differ only in the order of a zone's nodes. */
  private static void expandPattern(String pattern, Consumer<String> consumer) {
    int index = pattern.indexOf('?');
    if (index < 0) {
      consumer.accept(pattern);
      return;
    }
    int firstSymbol = index == 0 ? 0 : Math.max(0, NODE_SYMBOLS.indexOf(pattern.charAt(index - 1)));
    for (int symbol = firstSymbol; symbol < NODE_SYMBOLS.length(); symbol++) {
      expandPattern(
          pattern.substring(0, index) + NODE_SYMBOLS.charAt(symbol) + pattern.substring(index + 1),
          consumer);
    }
  }

  private static String getZone(String nodeId) {
    return nodeId.substring(0, 1);
  }

  private static boolean canOneZoneCommit(Collection<String> voterIds) {
    return voterIds.stream()
        .collect(Collectors.groupingBy(VoterZonePropertiesTest::getZone, Collectors.counting()))
        .values()
        .stream()
        .anyMatch(count -> 2 * count > voterIds.size());
  }

  private static final class Cluster {
    private final String layout;
    private final TestNodes nodes = new TestNodes();
    private final Set<String> activeIds = new TreeSet<>();
    private final Set<String> reachableIds = new TreeSet<>();
    private Set<String> voterIds = new TreeSet<>();
    private Topology topology = Topology.NONE;

    Cluster(String layout) {
      this.layout = layout;
      char zone = 'a';
      for (int index = 0; index < layout.length(); index++) {
        char symbol = layout.charAt(index);
        if (symbol == '/') {
          zone++;
        } else {
          addNode(zone + Integer.toString(index), symbol);
        }
      }
    }

    private void addNode(String id, char symbol) {
      char state = Character.toLowerCase(symbol);
      var address = new NodeAddress(id, getZone(id), "host", 1, 2, 3);
      topology =
          topology.withMember(new Member(address, state == 'r' ? State.DRAINING : State.ACTIVE));
      (state == 'd' ? nodes.deadIds : state == 'n' ? nodes.unreachableIds : reachableIds).add(id);
      if (state != 'r') {
        activeIds.add(id);
      }
      if (symbol != state) {
        voterIds.add(id);
      }
    }

    boolean canCommit() {
      return voterIds.size() >= 3 && hasReachableMajority(voterIds);
    }

    Set<String> settleVoters() {
      boolean isMultiZone =
          activeIds.stream().map(VoterZonePropertiesTest::getZone).distinct().count() >= 3;
      for (int changeCount = 0; ; changeCount++) {
        assertThat(changeCount).as(layout).isLessThan(MAX_CHANGE_COUNT);
        String leaderId = Sets.intersection(reachableIds, voterIds).iterator().next();
        Set<String> nextIds =
            VoterPlanner.planVoters(topology, voterIds, leaderId, nodes).nextIds();
        if (nextIds.equals(voterIds)) {
          break;
        }
        boolean wasSpread = isMultiZone && !canOneZoneCommit(voterIds);
        for (VoterSteps.Step step :
            VoterSteps.planSteps(listPeers(voterIds), listPeers(nextIds), leaderId, reachableIds)) {
          Set<String> stepIds =
              step.voters().stream().map(Peer::nodeId).collect(Collectors.toSet());
          assertThat(stepIds.size() >= 3 && hasReachableMajority(stepIds)).as(layout).isTrue();
          assertThat(step.isSufficientlyAnnounced(reachableIds)).as(layout).isTrue();
          assertThat(wasSpread && canOneZoneCommit(stepIds))
              .as("%s passes through %s", layout, stepIds)
              .isFalse();
          voterIds = stepIds;
        }
      }
      Set<String> healthyIds = Sets.intersection(activeIds, reachableIds);
      // The repair may wait for an unreachable voter to return or to count as dead.
      if (isMultiZone
          && canOneZoneCommit(voterIds)
          && voterIds.stream().noneMatch(nodes.unreachableIds::contains)) {
        assertThat(Sets.powerSet(healthyIds))
            .as("%s stays at %s", layout, voterIds)
            .noneMatch(ids -> ids.size() >= 3 && !canOneZoneCommit(ids));
      }
      return voterIds;
    }

    private boolean hasReachableMajority(Set<String> nodeIds) {
      return 2 * Sets.intersection(nodeIds, reachableIds).size() > nodeIds.size();
    }

    private static List<Peer> listPeers(Set<String> nodeIds) {
      return nodeIds.stream().map(id -> new Peer(id, "host", 2)).toList();
    }
  }
}
