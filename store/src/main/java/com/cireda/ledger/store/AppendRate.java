package com.cireda.ledger.store;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Tells a bulk load by the rate at which all stores append to charts. Thread-safe. */
final class AppendRate {
  enum Load {
    ORDINARY,
    /** A bulk load that may end before its merges matter. */
    BURST,
    LONG_BULK
  }

  private static final Duration MAX_BURST_DURATION = Duration.ofSeconds(40);
  private static final Duration SAMPLE_DURATION = Duration.ofSeconds(1);

  /** Twice the live feed for which a CPU is sized. */
  private static final int MIN_BULK_RATE_PER_CPU = 10_000;

  private final LongAdder appendCount = new LongAdder();
  private final long minBulkRate;
  private long sampleStartNanos;
  private boolean isBulkLoad;

  /** Falls during a pause, so that a load with gaps is still long. */
  private long bulkNanos;

  AppendRate(int cpuCount, long nowNanos) {
    minBulkRate = (long) cpuCount * MIN_BULK_RATE_PER_CPU;
    sampleStartNanos = nowNanos;
  }

  void addAppends(int count) {
    if (count > 0) {
      appendCount.add(count);
    }
  }

  synchronized Load classifyLoad(long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_DURATION.toNanos()) {
      isBulkLoad = 1e9 * appendCount.sumThenReset() / elapsedNanos >= minBulkRate;
      sampleStartNanos = nowNanos;
      bulkNanos =
          Math.clamp(
              bulkNanos + (isBulkLoad ? elapsedNanos : -elapsedNanos),
              0,
              2 * MAX_BURST_DURATION.toNanos());
    }
    if (bulkNanos > MAX_BURST_DURATION.toNanos()) {
      return Load.LONG_BULK;
    }
    return isBulkLoad ? Load.BURST : Load.ORDINARY;
  }
}
