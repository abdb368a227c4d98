package com.cireda.ledger.simulator.tablets;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RosterTest {
  @Test
  void standardRosterHasTheBenchmarkSkew() throws IOException {
    Scenario storm = Scenarios.loadScenario("storm", Map.of());
    var roster = new Roster(storm.population().toSpec(1, Instant.EPOCH), storm.devices());
    int[] deviceCounts = new int[storm.population().visitedMemberCount()];
    for (int deviceIndex = 0; deviceIndex < storm.devices().count(); deviceIndex++) {
      List<Integer> members = roster.listMembers(deviceIndex);
      assertThat(members).hasSize(25).doesNotHaveDuplicates();
      members.forEach(memberIndex -> deviceCounts[memberIndex]++);
    }
    assertThat(Arrays.stream(deviceCounts).min().orElseThrow()).isEqualTo(1);
    assertThat(Arrays.stream(deviceCounts).max().orElseThrow()).isBetween(720, 880);
    assertThat(Arrays.stream(deviceCounts).filter(count -> count == 1).count())
        .isBetween(162_000L, 163_800L);
  }
}
