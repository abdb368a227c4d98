package com.cireda.ledger.server.cluster;

import com.cireda.ledger.io.rpc.HedgeDelay;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * How fast each node answers this node's reads. A pause, a lost machine or code that is not yet
 * compiled shows here within one hedge delay, long before it shows in a report.
 */
final class ReadLatencies {
  static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(640);
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(5);
  private static final double HEDGED_SHARE = 0.05;

  /** The weight of the latest reply in a node's mean latency. */
  private static final double SAMPLE_WEIGHT = 0.2;

  /** A node that is avoided gives no new samples, so its mean decays until it is tried again. */
  private static final Duration MEAN_HALF_LIFE = Duration.ofMillis(200);

  private final HedgeDelay hedgeDelay =
      new HedgeDelay(HEDGED_SHARE, MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
  private final Map<String, NodeLatency> nodes = new ConcurrentHashMap<>();
  private final LongSupplier nanoClock;

  ReadLatencies(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  long getHedgeDelayNanos() {
    return hedgeDelay.getNanos();
  }

  /** Whether a read sent to the node now would probably be hedged. */
  boolean isSlow(String nodeId) {
    NodeLatency node = nodes.get(nodeId);
    return node != null && node.estimateNanos(nanoClock.getAsLong()) > getHedgeDelayNanos();
  }

  /** Records that a read is sent, and returns what to run when it has succeeded or failed. */
  Runnable startRead(String nodeId) {
    NodeLatency node = nodes.computeIfAbsent(nodeId, _ -> new NodeLatency());
    long startNanos = nanoClock.getAsLong();
    node.recordStart(startNanos);
    return () -> {
      long nowNanos = nanoClock.getAsLong();
      node.recordEnd(nowNanos - startNanos, nowNanos);
      hedgeDelay.recordLatency(nowNanos - startNanos);
    };
  }

  private static final class NodeLatency {
    private int outstandingCount;
    private long silentSinceNanos;
    private double meanNanos;
    private long lastEndNanos;

    synchronized void recordStart(long nowNanos) {
      if (outstandingCount++ == 0) {
        silentSinceNanos = nowNanos;
      }
    }

    synchronized void recordEnd(long latencyNanos, long nowNanos) {
      double previousNanos = getDecayedMeanNanos(nowNanos);
      meanNanos = previousNanos + SAMPLE_WEIGHT * (latencyNanos - previousNanos);
      outstandingCount--;
      silentSinceNanos = nowNanos;
      lastEndNanos = nowNanos;
    }

    synchronized double estimateNanos(long nowNanos) {
      long silenceNanos = outstandingCount == 0 ? 0 : nowNanos - silentSinceNanos;
      return Math.max((double) silenceNanos, getDecayedMeanNanos(nowNanos));
    }

    private double getDecayedMeanNanos(long nowNanos) {
      double halfLives = (double) Math.max(0, nowNanos - lastEndNanos) / MEAN_HALF_LIFE.toNanos();
      return meanNanos * Math.pow(0.5, halfLives);
    }
  }
}
