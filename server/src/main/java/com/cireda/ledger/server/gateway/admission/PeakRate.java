package com.cireda.ledger.server.gateway.admission;

import java.util.concurrent.TimeUnit;

/** The highest count of events in one second so far. Not thread-safe. */
final class PeakRate {
  private long currentSecond;
  private long currentCount;
  private long peakCount = 1;

  void recordEvent(long nowNanos) {
    long second = TimeUnit.NANOSECONDS.toSeconds(nowNanos);
    currentCount = second == currentSecond ? currentCount + 1 : 1;
    currentSecond = second;
    peakCount = Math.max(peakCount, currentCount);
  }

  /** Returns at least 1. */
  long getPerSecond() {
    return peakCount;
  }
}
