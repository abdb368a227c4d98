package com.cireda.ledger.server.replica;

import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.metrics.SyncStage;
import com.cireda.ledger.server.topology.Topology;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Follows the log's head on one thread: applies each entry to the catalog, then routes its slices,
 * which decides most syncs at once. It lasts as long as its catalog replica; when that fails, so
 * does every partition on it.
 */
final class ApplyLoop {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final ReplicatedLog log;
  private final String nodeId;
  private final CatalogReplica catalog;
  private final SliceRouter router;
  private final long catchUpIndex;
  private final SyncRowSink rowSink;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("apply-loop").daemon().factory());

  /** Held while entries are routed. Fair, so handovers are not starved. */
  private final Lock lock = new ReentrantLock(true);

  private Set<Integer> subscribedPartitions = Set.of();

  /** The catalog counts as caught up once it has reached {@code catchUpIndex}. */
  ApplyLoop(
      ReplicatedLog log,
      String nodeId,
      CatalogReplica catalog,
      long catchUpIndex,
      SyncRowSink rowSink) {
    this.rowSink = rowSink;
    this.log = log;
    this.nodeId = nodeId;
    this.catalog = catalog;
    this.catchUpIndex = catchUpIndex;
    router = new SliceRouter(catalog.getCatalog().getPartitionCount(), catalog.getProgress());
  }

  void start() {
    thread.execute(this::run);
  }

  CatalogReplica getCatalog() {
    return catalog;
  }

  SliceRouter getRouter() {
    return router;
  }

  /** Returns the lock that keeps the router's position from advancing. */
  Lock getLock() {
    return lock;
  }

  /** Whether later entries come with their slices for {@code partition}. Requires the lock. */
  boolean isSubscribed(int partition) {
    return subscribedPartitions.contains(partition);
  }

  long getLastEntryNanos() {
    return router.getLastEntryNanos();
  }

  private void run() {
    try {
      while (!catalog.isStopped()) {
        followTail();
      }
    } catch (Throwable e) {
      catalog.fail(e);
    }
  }

  /** Returns when this node's partitions change, which needs another tail. */
  private void followTail()
      throws InterruptedException, LogTruncatedException, InvalidProtocolBufferException {
    Topology topology = catalog.getTopology();
    Set<Integer> partitions = topology.findPartitions(nodeId);
    subscribeToPartitions(partitions);
    try (var follower = new LogFollower(log, partitions, catalog, router, nodeId)) {
      while (!catalog.isStopped()) {
        applyRound(follower);
        if (catalog.getTopology().version() != topology.version()) {
          topology = catalog.getTopology();
          if (!topology.findPartitions(nodeId).equals(partitions)) {
            return;
          }
        }
      }
    }
  }

  private void subscribeToPartitions(Set<Integer> partitions) {
    lock.lock();
    try {
      // A replica whose slices the tail omits would otherwise appear to progress without them.
      router.stopAllExcept(partitions);
      subscribedPartitions = partitions;
    } finally {
      lock.unlock();
    }
  }

  private void applyRound(LogFollower follower)
      throws InterruptedException, LogTruncatedException, InvalidProtocolBufferException {
    if (follower.awaitEntries(POLL_TIMEOUT)) {
      long startNanos = System.nanoTime();
      lock.lockInterruptibly();
      try {
        follower.routeEntries(Long.MAX_VALUE);
      } finally {
        lock.unlock();
      }
      rowSink.flushRows();
      var _ = SyncStage.APPLY_ROUND.recordSince(startNanos);
    } else if (log.isIdleAt(router.getPosition().index())) {
      router.recordIdleLog();
    }
    if (router.getPosition().index() >= catchUpIndex) {
      catalog.markCaughtUp();
    }
  }

  void stop() {
    catalog.stop();
    thread.shutdownNow();
    thread.close();
  }
}
