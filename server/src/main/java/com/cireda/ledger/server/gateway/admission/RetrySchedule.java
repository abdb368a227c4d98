package com.cireda.ledger.server.gateway.admission;

import java.util.concurrent.TimeUnit;

/**
 * Gives each refused request a time to return, behind those refused before it. Retries then arrive
 * about as fast as they can be served, however many clients wait, so their handshakes neither take
 * the CPU nor leave it idle once the overload ends (journal/admission.md). Not thread-safe.
 */
final class RetrySchedule {
  private static final double NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final double MAX_DELAY_SECONDS = 60;

  /**
   * At this delay, retries are scheduled at twice the service rate. Without such feedback the
   * slowest node would come to hold the whole cluster's backlog.
   */
  private static final double RATE_DOUBLING_SECONDS = 16;

  private final double minRatePerSecond;
  private double servedPerSecond;
  private long windowStartNanos;
  private int windowServedCount;
  private long lastSlotNanos;

  /** {@code minRatePerSecond} applies until a higher service rate has been measured. */
  RetrySchedule(double minRatePerSecond, long nowNanos) {
    this.minRatePerSecond = minRatePerSecond;
    windowStartNanos = nowNanos;
    lastSlotNanos = nowNanos;
  }

  void recordServed(long nowNanos) {
    windowServedCount++;
    double windowSeconds = (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
    if (windowSeconds >= 1) {
      servedPerSecond = windowServedCount / windowSeconds;
      windowStartNanos = nowNanos;
      windowServedCount = 0;
    }
  }

  /** Whether refusals have recently outpaced the rate at which they are scheduled. */
  boolean hasBacklog(long nowNanos) {
    return lastSlotNanos - nowNanos > 0;
  }

  /** Returns the {@code Retry-After} of one more refusal. */
  long reserveDelaySeconds(long nowNanos) {
    double delaySeconds = Math.max(0, (lastSlotNanos - nowNanos) / NANOS_PER_SECOND);
    double ratePerSecond =
        Math.max(minRatePerSecond, servedPerSecond) * (1 + delaySeconds / RATE_DOUBLING_SECONDS);
    delaySeconds = Math.min(delaySeconds + 1 / ratePerSecond, MAX_DELAY_SECONDS);
    lastSlotNanos = nowNanos + (long) (delaySeconds * NANOS_PER_SECOND);
    // Rounded down, because clients add jitter.
    return Math.max(1, (long) delaySeconds);
  }
}
