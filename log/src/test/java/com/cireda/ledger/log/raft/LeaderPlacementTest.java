package com.cireda.ledger.log.raft;

import static com.cireda.ledger.log.raft.LeaderPlacement.MIN_DELAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.format.proto.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeaderPlacementTest {
  private static final NodeStatus NEAR = createStatus("near", 15, false);
  private static final NodeStatus FAR = createStatus("far", 55, false);
  private static final NodeStatus PREFERRED = createStatus("preferred", 70, true);

  private final LeaderPlacement placement = new LeaderPlacement();
  private long nowNanos;

  @Test
  void preferredZoneOutranksDistance() {
    assertThat(runFor(MIN_DELAY, FAR, NEAR, PREFERRED)).contains("preferred");
    assertThat(runFor(Duration.ofDays(1), PREFERRED, NEAR, FAR)).isEmpty();
  }

  @Test
  void smallGainKeepsTheLeader() {
    assertThat(runFor(Duration.ofDays(1), createStatus("own", 30, false), NEAR)).isEmpty();
  }

  @Test
  void delayRestartsAfterAFaultAndDoublesAfterAHandover() {
    assertThat(runFor(MIN_DELAY.minusSeconds(1), FAR, NEAR)).isEmpty();
    assertThat(runFor(Duration.ZERO, FAR)).isEmpty();
    assertThat(runFor(MIN_DELAY.minusSeconds(1), FAR, NEAR)).isEmpty();
    assertThat(runFor(Duration.ofSeconds(1), FAR, NEAR)).contains("near");

    assertThat(runFor(MIN_DELAY, FAR, NEAR)).isEmpty();
    assertThat(runFor(MIN_DELAY, FAR, NEAR)).contains("near");
  }

  @Test
  void voterWithAPenaltyHandsOverWithoutBackoffAndDoesNotGetItBack() {
    NodeStatus avoiding = PREFERRED.toBuilder().setLeadershipPenalty(1).build();

    assertThat(runFor(MIN_DELAY, avoiding, FAR)).contains("far");
    assertThat(runFor(MIN_DELAY, avoiding, FAR)).contains("far");
    assertThat(runFor(Duration.ofDays(1), FAR, avoiding)).isEmpty();
  }

  private Optional<String> runFor(Duration duration, NodeStatus own, NodeStatus... candidates) {
    assertThat(placement.chooseSuccessor(own, List.of(candidates), nowNanos)).isEmpty();
    nowNanos += duration.toNanos();
    return placement.chooseSuccessor(own, List.of(candidates), nowNanos);
  }

  private static NodeStatus createStatus(String nodeId, int distanceMillis, boolean isPreferred) {
    return NodeStatus.newBuilder()
        .setNodeId(nodeId)
        .setMajorityDistanceNanos(Duration.ofMillis(distanceMillis).toNanos())
        .setInPreferredZone(isPreferred)
        .build();
  }
}
