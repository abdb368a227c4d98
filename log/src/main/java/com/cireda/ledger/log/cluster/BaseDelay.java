package com.cireda.ledger.log.cluster;

/** The shortest recent round trip to a node, which shows its distance and not its load. */
final class BaseDelay {
  /** About 10 s of polls of a voter. */
  private static final int WINDOW_SAMPLE_COUNT = 100;

  private long previousMinNanos = Long.MAX_VALUE;
  private long currentMinNanos = Long.MAX_VALUE;
  private int sampleCount;
  private volatile long baseNanos;

  synchronized void recordSample(long durationNanos) {
    if (sampleCount++ == WINDOW_SAMPLE_COUNT) {
      sampleCount = 1;
      previousMinNanos = currentMinNanos;
      currentMinNanos = Long.MAX_VALUE;
    }
    currentMinNanos = Math.min(currentMinNanos, durationNanos);
    baseNanos = Math.min(previousMinNanos, currentMinNanos);
  }

  /** Returns 0 before the first sample. */
  long getBaseNanos() {
    return baseNanos;
  }
}
