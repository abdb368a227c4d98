package com.cireda.ledger.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryScheduleTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RetrySchedule schedule = new RetrySchedule(100, 0);

  @Test
  void delayFollowsTheBacklogAndEndsWithIt() {
    long[] delays = reserveDelays(1000, 0);

    assertThat(delays).isSorted().startsWith(1).endsWith(8);
    assertThat(schedule.hasBacklog(7 * SECOND_NANOS)).isTrue();
    assertThat(schedule.hasBacklog(9 * SECOND_NANOS)).isFalse();
    assertThat(schedule.reserveDelaySeconds(9 * SECOND_NANOS)).isEqualTo(1);
  }

  @Test
  void fasterServiceShortensTheDelay() {
    LongStream.rangeClosed(1, 400).forEach(i -> schedule.recordServed(i * SECOND_NANOS / 400));

    assertThat(reserveDelays(1000, SECOND_NANOS)).endsWith(2);
  }

  @Test
  void delayIsBounded() {
    assertThat(reserveDelays(100_000, 0)).endsWith(60);
  }

  private long[] reserveDelays(int count, long nowNanos) {
    return LongStream.generate(() -> schedule.reserveDelaySeconds(nowNanos)).limit(count).toArray();
  }
}
