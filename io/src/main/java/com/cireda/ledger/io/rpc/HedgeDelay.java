package com.cireda.ledger.io.rpc;

import java.time.Duration;

/**
 * How long to wait for a reply before asking another node: a running estimate of the latency that
 * only a given share of the replies exceed. That share is then the extra load, on any network.
 */
public final class HedgeDelay {
  /** The relative increase after a late reply. */
  private static final double STEP = 0.05;

  private final double hedgedShare;
  private final double minNanos;
  private final double maxNanos;
  // Concurrent updates may be lost, which only slows the estimate down.
  private volatile double nanos;

  public HedgeDelay(double hedgedShare, Duration min, Duration max) {
    this.hedgedShare = hedgedShare;
    minNanos = min.toNanos();
    maxNanos = max.toNanos();
    nanos = Math.sqrt(minNanos * maxNanos);
  }

  public long getNanos() {
    return (long) nanos;
  }

  public void recordLatency(long latencyNanos) {
    double current = nanos;
    double change = STEP * ((latencyNanos > current ? 1 : 0) - hedgedShare);
    nanos = Math.clamp(current * Math.exp(change), minNanos, maxNanos);
  }
}
