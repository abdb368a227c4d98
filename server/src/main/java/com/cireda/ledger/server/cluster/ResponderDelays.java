package com.cireda.ledger.server.cluster;

import com.cireda.ledger.log.NodeMonitor;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;

/**
 * Measures how long after a sync's commit each node's rows reach this gateway, and finds the nodes
 * that are slower than the others. Thread-safe.
 */
public final class ResponderDelays {
  /**
   * A node's delay is its recent maximum, since one that stalls for a tenth of the time has a good
   * mean, and decides the p99.
   */
  private static final Duration HALF_LIFE = Duration.ofSeconds(3);

  /** A node that has not answered for so long is not compared with. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(5);

  /** A node is slow if its delay exceeds twice the others' median by this. */
  private static final Duration TOLERANCE = Duration.ofMillis(10);

  /** One long pause counts for about 10 s. */
  private static final Duration MAX_DELAY = Duration.ofMillis(100);

  private static final int COMMIT_SLOT_COUNT = 4096;

  private record Commit(long index, long nanos) {}

  private record Peak(long delayNanos, long sampleNanos) {
    long decayTo(long nowNanos) {
      return (long)
          (delayNanos * Math.pow(0.5, (double) (nowNanos - sampleNanos) / HALF_LIFE.toNanos()));
    }
  }

  private final NodeMonitor monitor;
  private final LongSupplier nanoClock;
  private final AtomicReferenceArray<Commit> commits =
      new AtomicReferenceArray<>(COMMIT_SLOT_COUNT);
  private final Map<String, Peak> peaksByNodeId = new ConcurrentHashMap<>();
  private volatile Map<String, Long> excessNanosBySlowId = Map.of();

  public ResponderDelays(NodeMonitor monitor, LongSupplier nanoClock) {
    this.monitor = monitor;
    this.nanoClock = nanoClock;
  }

  public void recordCommit(long index) {
    commits.set(getSlot(index), new Commit(index, nanoClock.getAsLong()));
  }

  /** Records that {@code nodeId} has pushed rows of the sync at {@code index}, in time or not. */
  public void recordRows(String nodeId, long index) {
    long nowNanos = nanoClock.getAsLong();
    Commit commit = commits.get(getSlot(index));
    // Rows can precede their receipt.
    long delayNanos = commit == null || commit.index() != index ? 0 : nowNanos - commit.nanos();
    peaksByNodeId.merge(
        nodeId,
        new Peak(
            Math.min(delayNanos, MAX_DELAY.toNanos() + monitor.getDistanceNanos(nodeId)), nowNanos),
        (earlier, sample) ->
            new Peak(Math.max(earlier.decayTo(nowNanos), sample.delayNanos()), nowNanos));
  }

  public int countSlowNodes() {
    return excessNanosBySlowId.size();
  }

  /** Returns the delay of a slow node beyond its distance, and zero for any other. */
  long getExcessNanos(String nodeId) {
    return excessNanosBySlowId.getOrDefault(nodeId, 0L);
  }

  /** Called periodically. When all nodes are delayed, as by overload, none is slow. */
  void findSlowNodes() {
    long nowNanos = nanoClock.getAsLong();
    peaksByNodeId
        .values()
        .removeIf(peak -> nowNanos - peak.sampleNanos() > MAX_SAMPLE_AGE.toNanos());
    var excessNanosById = new HashMap<String, Long>();
    peaksByNodeId.forEach((nodeId, peak) ->
        excessNanosById.put(
            nodeId, Math.max(0, peak.decayTo(nowNanos) - monitor.getDistanceNanos(nodeId))));
    long[] sorted = excessNanosById.values().stream().mapToLong(Long::longValue).sorted().toArray();
    // This is the lower median of the others for each node that is above it.
    long medianNanos = sorted.length < 2 ? 0 : sorted[(sorted.length - 2) / 2];
    excessNanosById.values().removeIf(nanos -> nanos <= 2 * medianNanos + TOLERANCE.toNanos());
    excessNanosBySlowId = excessNanosById;
  }

  private static int getSlot(long index) {
    return (int) (index % COMMIT_SLOT_COUNT);
  }
}
