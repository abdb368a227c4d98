package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes that answer in 10 to 20 ms, on a simulated clock. */
class ReadLatenciesTest {
  private long nowNanos;
  private final ReadLatencies latencies = new ReadLatencies(() -> nowNanos);

  @BeforeEach
  void recordUsualReads() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 4000; i++) {
      completeRead(i % 2 == 0 ? "n1" : "n2", random.nextInt(10, 21));
    }
  }

  @Test
  void hedgeDelaySettlesNearTheSlowestUsualReads() {
    assertThat(TimeUnit.NANOSECONDS.toMillis(latencies.getHedgeDelayNanos())).isBetween(18L, 23L);
    assertThat(latencies.isSlow("n1")).isFalse();
  }

  @Test
  void silentNodeIsAvoidedAfterOneHedgeDelay() {
    latencies.startRead("n1");
    advanceClock(10);
    assertThat(latencies.isSlow("n1")).isFalse();

    advanceClock(20);
    assertThat(latencies.isSlow("n1")).isTrue();
    assertThat(latencies.isSlow("n2")).isFalse();
  }

  @Test
  void nodeThatAnswersLateIsAvoidedAndLaterTriedAgain() {
    completeRead("n1", 300);
    assertThat(latencies.isSlow("n1")).isTrue();

    advanceClock(1000);
    assertThat(latencies.isSlow("n1")).isFalse();
  }

  private void completeRead(String nodeId, int latencyMillis) {
    Runnable recordEnd = latencies.startRead(nodeId);
    advanceClock(latencyMillis);
    recordEnd.run();
  }

  private void advanceClock(int millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
