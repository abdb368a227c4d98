package com.cireda.ledger.server.replica;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Times a replay out only when none of its partitions advances, because a full queue can take any
 * time, and an import waits for the queues of other partitions. Thread-safe.
 */
final class ReplayMonitor {
  static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final List<PartitionReplica> partitions;
  private final LongSupplier nanoClock;
  private long indexSum = -1;
  private long advancedAtNanos;

  ReplayMonitor(List<PartitionReplica> partitions, LongSupplier nanoClock) {
    this.partitions = partitions;
    this.nanoClock = nanoClock;
  }

  synchronized boolean isStalled() {
    long nowNanos = nanoClock.getAsLong();
    long sum =
        partitions.stream()
            .mapToLong(replica -> replica.getStore().getState().position().index())
            .sum();
    if (sum != indexSum) {
      indexSum = sum;
      advancedAtNanos = nowNanos;
    }
    return nowNanos - advancedAtNanos > STALL_TIMEOUT.toNanos();
  }

  /** Returns false if a partition has stopped or the replay stalls before {@code index}. */
  boolean awaitIndex(long index) throws InterruptedException {
    while (!PartitionReplica.awaitAll(
        partitions, index, System.nanoTime() + POLL_INTERVAL.toNanos())) {
      if (partitions.stream().anyMatch(Replica::isStopped) || isStalled()) {
        return false;
      }
    }
    return true;
  }
}
