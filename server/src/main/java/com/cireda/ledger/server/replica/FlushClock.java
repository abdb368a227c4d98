package com.cireda.ledger.server.replica;

import java.time.Duration;

/**
 * Weights the log's growth so that a busy node completes a flush interval within {@link
 * #MAX_BUSY_INTERVAL}. It then replays only what it once applied in that time, however slow its
 * machine is (journal/restart.md).
 */
final class FlushClock {
  private static final Duration MAX_BUSY_INTERVAL = Duration.ofSeconds(8);

  /** Keeps a quiet node, whose replay is short anyway, from writing many small files. */
  private static final int MAX_WEIGHT = 8;

  private final long flushIntervalBytes;
  private long lastLogOffset;
  private long lastNanos;
  private long weightedOffset;

  FlushClock(long flushIntervalBytes, long nowNanos) {
    this.flushIntervalBytes = flushIntervalBytes;
    lastNanos = nowNanos;
  }

  /** Returns the weighted offset. {@code logOffset} restarts at 0 when the catalog is reopened. */
  long advanceOffset(long logOffset, long nowNanos) {
    long grownBytes = Math.max(0, logOffset - lastLogOffset);
    double intervalShare = (double) (nowNanos - lastNanos) / MAX_BUSY_INTERVAL.toNanos();
    weightedOffset +=
        Math.clamp(
            (long) (intervalShare * flushIntervalBytes), grownBytes, MAX_WEIGHT * grownBytes);
    lastLogOffset = logOffset;
    lastNanos = nowNanos;
    return weightedOffset;
  }
}
