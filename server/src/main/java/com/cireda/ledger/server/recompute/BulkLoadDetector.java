package com.cireda.ledger.server.recompute;

import java.time.Duration;

/** Tells from the rate at which members become pending whether a bulk load runs. For one thread. */
final class BulkLoadDetector {
  /**
   * About half of what one thread evaluates. A live feed of 20,000 rows/s marks under 1,000 per
   * node.
   */
  private static final int MIN_MARKS_PER_SECOND = 3000;

  private static final Duration SAMPLE_DURATION = Duration.ofMillis(200);

  private long sampleStartNanos;
  private long sampleStartMarkCount;
  private boolean isLoading;

  BulkLoadDetector(long nowNanos) {
    sampleStartNanos = nowNanos;
  }

  boolean detectLoad(long markCount, long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_DURATION.toNanos()) {
      isLoading = 1e9 * (markCount - sampleStartMarkCount) / elapsedNanos >= MIN_MARKS_PER_SECOND;
      sampleStartNanos = nowNanos;
      sampleStartMarkCount = markCount;
    }
    return isLoading;
  }
}
