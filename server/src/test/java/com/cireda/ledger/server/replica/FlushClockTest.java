package com.cireda.ledger.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FlushClockTest {
  private static final long INTERVAL_BYTES = 8000;

  @Test
  void anIntervalEndsByBytesOrOnABusyNodeByTime() {
    assertThat(countIntervalSeconds(4000, 0)).isEqualTo(2);
    assertThat(countIntervalSeconds(200, 0)).isEqualTo(8);
    assertThat(countIntervalSeconds(10, 0)).isEqualTo(100);
  }

  @Test
  void applyTimeEndsAnIntervalOfFewBytesButNoSoonerThanOnABusyNode() {
    assertThat(countIntervalSeconds(10, 250)).isEqualTo(16);
    assertThat(countIntervalSeconds(10, 4000)).isEqualTo(8);
    assertThat(countIntervalSeconds(10, 1)).isEqualTo(100);
  }

  @Test
  void theOffsetKeepsRisingAfterTheLogOffsetRestarts() {
    var clock = new FlushClock(INTERVAL_BYTES, 0);
    assertThat(clock.advanceOffset(5000, 0, 1)).isEqualTo(5000);
    assertThat(clock.advanceOffset(0, 0, 2)).isEqualTo(5000);
    assertThat(clock.advanceOffset(100, 0, 3)).isEqualTo(5100);
  }

  private static int countIntervalSeconds(long bytesPerSecond, long applyMillisPerSecond) {
    var clock = new FlushClock(INTERVAL_BYTES, 0);
    int seconds = 1;
    while (clock.advanceOffset(
            seconds * bytesPerSecond,
            TimeUnit.MILLISECONDS.toNanos(applyMillisPerSecond),
            TimeUnit.SECONDS.toNanos(seconds))
        < INTERVAL_BYTES) {
      seconds++;
    }
    return seconds;
  }
}
