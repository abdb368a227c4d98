package com.cireda.ledger.simulator.measure;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.simulator.measure.Measurement.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  @Test
  void recoveryEndsWithTheBacklogAndTheLastSlowSecond() {
    List<Sample> syncs =
        List.of(
            createSample(0, 500),
            createSample(100, 7900),
            createSample(1200, 20),
            createSample(4100, 20),
            createSample(4200, 20),
            createSample(4300, 1000),
            createSample(9000, 20));

    Recovery recovery = Recovery.of(syncs, 1);

    assertThat(recovery).isEqualTo(new Recovery(1, 1, 7, 4));
    assertThat(recovery.isWithin(7)).isTrue();
    assertThat(recovery.isWithin(6)).isFalse();
  }

  private static Sample createSample(long dueMillis, long waitMillis) {
    return new Sample(dueMillis * 1000, waitMillis * 1000);
  }
}
