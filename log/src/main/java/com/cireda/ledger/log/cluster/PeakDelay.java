package com.cireda.ledger.log.cluster;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The longest recent duration of a repeated operation, counting the one in progress. Unlike a mean,
 * it shows a stall while it lasts, and packet loss, which delays few operations but by much.
 */
public final class PeakDelay {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Sample(long durationNanos, long endNanos) {}

  /** In the order of their ends, and of falling durations. */
  private final ArrayDeque<Sample> peaks = new ArrayDeque<>();

  private boolean inProgress;
  private long startNanos;

  /** Does nothing during an operation, so the retries of a failed one count towards it. */
  public synchronized void recordStart(long nowNanos) {
    if (!inProgress) {
      inProgress = true;
      startNanos = nowNanos;
    }
  }

  public synchronized void recordEnd(long nowNanos) {
    var sample = new Sample(getPendingNanos(nowNanos), nowNanos);
    peaks.removeIf(peak -> peak.durationNanos() <= sample.durationNanos());
    peaks.add(sample);
    inProgress = false;
  }

  synchronized void reset() {
    peaks.clear();
    inProgress = false;
  }

  synchronized long getPendingNanos(long nowNanos) {
    return inProgress ? nowNanos - startNanos : 0;
  }

  public synchronized long getPeakNanos(long nowNanos) {
    peaks.removeIf(peak -> nowNanos - peak.endNanos() > WINDOW_NANOS);
    return Math.max(
        getPendingNanos(nowNanos), peaks.isEmpty() ? 0 : peaks.getFirst().durationNanos());
  }
}
