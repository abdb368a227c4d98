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

  /** A node is busy, however little its log grows, if an interval has this much apply time. */
  private static final Duration MAX_APPLY_TIME = Duration.ofSeconds(4);

  private final long flushIntervalBytes;
  private long lastLogOffset;
  private long lastNanos;
  private long weightedOffset;

  FlushClock(long flushIntervalBytes, long nowNanos) {
    this.flushIntervalBytes = flushIntervalBytes;
    lastNanos = nowNanos;
  }

  /**
   * Returns the weighted offset.
   *
   * @param logOffset restarts at 0 when the catalog is reopened
   * @param applyNanos the time that all workers have spent on slices since the last call
   */
  long advanceOffset(long logOffset, long applyNanos, long nowNanos) {
    long grownBytes = Math.max(0, logOffset - lastLogOffset);
    long maxBytes = Math.max(MAX_WEIGHT * grownBytes, convertToBytes(applyNanos, MAX_APPLY_TIME));
    weightedOffset +=
        Math.clamp(convertToBytes(nowNanos - lastNanos, MAX_BUSY_INTERVAL), grownBytes, maxBytes);
    lastLogOffset = logOffset;
    lastNanos = nowNanos;
    return weightedOffset;
  }

  private long convertToBytes(long nanos, Duration interval) {
    return (long) ((double) nanos / interval.toNanos() * flushIntervalBytes);
  }
}
