package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.transport.UnavailableException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Ends a sync whose truncated replies bring it no further. */
final class ResumeLimit {
  private final Duration timeout;
  private long progressNanos = System.nanoTime();
  private int minMissingCount = Integer.MAX_VALUE;
  private int failureCount;

  ResumeLimit(Duration timeout) {
    this.timeout = timeout;
  }

  void recordProgress() {
    progressNanos = System.nanoTime();
    failureCount = 0;
  }

  /** Records how many packages have yet to arrive. */
  void recordMissing(int packageCount) {
    if (packageCount < minMissingCount) {
      minMissingCount = packageCount;
      recordProgress();
    }
  }

  /** Waits before the next attempt, or throws {@code truncation} after the timeout. */
  void awaitResume(UnavailableException truncation) {
    if (System.nanoTime() - progressNanos > TimeUnit.NANOSECONDS.convert(timeout)) {
      throw truncation;
    }
    if (failureCount++ > 0) {
      backOff(Math.min(failureCount, 7));
    }
  }

  static void backOff(int failureCount) {
    LockSupport.parkNanos(
        TimeUnit.MILLISECONDS.toNanos(
            ThreadLocalRandom.current().nextLong(25, 50) << failureCount));
  }
}
