package com.cireda.ledger.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Six nodes, of which all but c2 are voters. A node's first letter is its zone. */
class ZoneStatusTest {
  private static final List<List<String>> ALL_SERVE =
      List.of(List.of("a1", "b1", "c1"), List.of("a2", "b2", "c2"));

  @Test
  void healthyClusterCanLoseAnyZone() {
    assertThat(listLosableZones(createNodes("", ""), ALL_SERVE)).containsExactly("a", "b", "c");
  }

  @Test
  void recoveringVoterDoesNotCount() {
    assertThat(listLosableZones(createNodes("", "a1"), ALL_SERVE)).containsExactly("a", "c");
  }

  @Test
  void zoneWithTheOnlyServingReplicaIsNeeded() {
    List<ZoneStatus> zones =
        ZoneStatus.listZones(createNodes("", ""), List.of(List.of("a1", "b1"), List.of("c2")));

    assertThat(zones).extracting(ZoneStatus::canBeLost).containsExactly(true, true, false);
    assertThat(zones.getLast().neededFor())
        .singleElement()
        .asString()
        .startsWith("a serving replica")
        .endsWith("1");
  }

  @Test
  void onlyTheLossOfASecondZoneIsAnOutage() {
    assertThat(listLosableZones(createNodes("a1 a2", ""), ALL_SERVE)).containsExactly("a");
    assertThat(ZoneStatus.describeLostMajority(createNodes("a1 a2", ""))).isEmpty();
    assertThat(ZoneStatus.describeLostMajority(createNodes("a1 a2 c1 c2", "")))
        .contains("a majority of the log voters: 3 of 5 are unreachable, in the zones [a, c]");
  }

  private static List<String> listLosableZones(
      List<NodeStatus.Member> nodes, List<List<String>> servingIdsByPartition) {
    return ZoneStatus.listZones(nodes, servingIdsByPartition).stream()
        .filter(ZoneStatus::canBeLost)
        .map(ZoneStatus::zone)
        .toList();
  }

  private static List<NodeStatus.Member> createNodes(String lostIds, String recoveringIds) {
    return Stream.of("a1", "a2", "b1", "b2", "c1", "c2")
        .map(id -> {
          boolean isVoter = !id.equals("c2");
          boolean isReachable = !lostIds.contains(id);
          boolean isVoting = isVoter && isReachable && !recoveringIds.contains(id);
          return new NodeStatus.Member(
              id,
              id.substring(0, 1),
              "",
              "active",
              isVoter,
              isVoting,
              isReachable,
              isReachable,
              "healthy",
              0,
              0,
              1,
              1);
        })
        .toList();
  }
}
