package com.cireda.ledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.LogStatus.Role;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class VoterSheddingTest {
  private final VoterShedding shedding = new VoterShedding(0);
  private long committedIndex = 1_000_000;
  private long nowNanos;

  @Test
  void aVoterShedsOnlyWhileTheLogIsBusy() {
    assertThat(runSecond(Role.LEADER, 24, 0)).as("a long log at the start").isFalse();
    assertThat(runSecond(Role.LEADER, 24, 300)).isFalse();
    assertThat(runSecond(Role.LEADER, 24, 400)).isTrue();
    assertThat(runSecond(Role.LEADER, 24, 300)).isTrue();
    assertThat(runSecond(Role.LEADER, 24, 10)).isFalse();
  }

  @Test
  void aVoterShedsOnlyWhileEnoughNodesAreReady() {
    runSecond(Role.LEADER, 3, 0);
    assertThat(runSecond(Role.LEADER, 5, 1000)).isFalse();
    assertThat(runSecond(Role.LEADER, 6, 1000)).isTrue();
    assertThat(runSecond(Role.FOLLOWER, 14, 1000)).isFalse();
    assertThat(runSecond(Role.FOLLOWER, 15, 1000)).isTrue();
    assertThat(runSecond(Role.NON_VOTER, 24, 1000)).isFalse();
  }

  private boolean runSecond(Role role, int readyCount, int entryCount) {
    committedIndex += entryCount;
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    shedding.updateDecision(role, 5, readyCount, committedIndex, nowNanos);
    return shedding.isShedding();
  }
}
