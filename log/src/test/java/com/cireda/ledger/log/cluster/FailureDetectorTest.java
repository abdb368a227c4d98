package com.cireda.ledger.log.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The view of n0, among the voters n0 to n2. Durations are in milliseconds. */
class FailureDetectorTest {
  private static final List<String> VOTER_IDS = List.of("n0", "n1", "n2");
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final FailureDetector detector = new FailureDetector("n0");
  private final Map<Set<String>, Integer> roundTrips = new HashMap<>();
  private final Map<String, Integer> syncs = new HashMap<>();
  private final Map<String, Integer> pendingPolls = new HashMap<>();

  @Test
  void slowLinkDegradesOnlyItsNodeAndOnlyIfItLasts() {
    setRoundTripsOfN2(200);
    assertThat(advanceTime(600)).containsOnly(Health.HEALTHY);
    assertThat(advanceTime(200))
        .containsExactly(Health.HEALTHY, Health.HEALTHY, Health.SLOW_RESPONSES);

    setRoundTripsOfN2(1);
    assertThat(advanceTime(3_000)).endsWith(Health.SLOW_RESPONSES);
    assertThat(advanceTime(200)).containsOnly(Health.HEALTHY);
  }

  @Test
  void intermittentDelayDegradesANodeWithoutFlapping() {
    List<Health> verdicts = new ArrayList<>();
    for (int period = 0; period < 40; period++) {
      setRoundTripsOfN2(period % 2 == 0 ? 200 : 1);
      verdicts.add(advanceTime(500).getLast());
    }

    assertThat(verdicts.subList(3, 40)).containsOnly(Health.SLOW_RESPONSES);
  }

  @Test
  void delayThatNoSingleNodeCausesDegradesNone() {
    roundTrips.put(Set.of("n0", "n1"), 500);
    assertThat(advanceTime(5_000)).as("one slow path").containsOnly(Health.HEALTHY);

    setRoundTripsOfN2(400);
    assertThat(advanceTime(5_000)).as("all paths slow").containsOnly(Health.HEALTHY);
  }

  @Test
  void slowDiskDegradesANodeUnlessEveryCommitNeedsIt() {
    syncs.put("n0", 400);
    assertThat(advanceTime(1_000))
        .containsExactly(Health.SLOW_DISK, Health.HEALTHY, Health.HEALTHY);

    setRoundTripsOfN2(5_000);
    pendingPolls.put("n2", 5_000);
    assertThat(advanceTime(1_000))
        .containsExactly(Health.HEALTHY, Health.HEALTHY, Health.UNRESPONSIVE);

    pendingPolls.put("n1", 5_000);
    assertThat(advanceTime(20)).as("cut off").containsOnly(Health.UNRESPONSIVE);
  }

  private void setRoundTripsOfN2(int millis) {
    roundTrips.put(Set.of("n0", "n2"), millis);
    roundTrips.put(Set.of("n1", "n2"), millis);
  }

  private List<Health> advanceTime(int millis) {
    var statuses = new HashMap<String, NodeStatus>();
    for (String id : VOTER_IDS) {
      var status =
          NodeStatus.newBuilder()
              .setNodeId(id)
              .setSyncNanos(syncs.getOrDefault(id, 1) * NANOS_PER_MILLI);
      VOTER_IDS.forEach(other ->
          status.putRoundTripNanos(
              other, roundTrips.getOrDefault(Set.copyOf(List.of(id, other)), 1) * NANOS_PER_MILLI));
      statuses.put(id, status.build());
    }
    for (int elapsed = 0; elapsed < millis; elapsed += 20) {
      detector.updateHealth(
          VOTER_IDS,
          statuses,
          id -> pendingPolls.getOrDefault(id, 0) * NANOS_PER_MILLI,
          20 * NANOS_PER_MILLI);
    }
    return VOTER_IDS.stream().map(detector::getHealth).toList();
  }
}
