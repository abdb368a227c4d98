package com.cireda.ledger.log.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatencyOutliersTest {
  private final LatencyOutliers outliers = new LatencyOutliers();

  @Test
  void onlyALastingDelayMakesAnOutlier() {
    advanceSteps(12, 1, _ -> 5);
    assertThat(advanceSteps(12, 25, node -> node == 3 ? 20 : 5)).isEmpty();
    assertThat(advanceSteps(12, 200, node -> node == 3 ? 10 : 5)).containsExactly("3");
    assertThat(advanceSteps(12, 200, _ -> 10)).isEmpty();
  }

  @Test
  void atMostTheSlowestSixthAreOutliers() {
    IntUnaryOperator roundTripMillis = node -> node < 4 ? 80 - 20 * node : 5;
    assertThat(advanceSteps(12, 1, roundTripMillis)).containsExactly("0", "1");
    assertThat(advanceSteps(5, 1, roundTripMillis)).isEmpty();
  }

  private List<String> advanceSteps(
      int nodeCount, int stepCount, IntUnaryOperator roundTripMillis) {
    List<String> ids = IntStream.range(0, nodeCount).mapToObj(Integer::toString).toList();
    for (int step = 0; step < stepCount; step++) {
      outliers.updateOutliers(
          Set.copyOf(ids), id -> roundTripMillis.applyAsInt(Integer.parseInt(id)) * 1_000_000L);
    }
    return ids.stream().filter(outliers::contains).toList();
  }
}
