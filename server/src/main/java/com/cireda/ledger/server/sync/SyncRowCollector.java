package com.cireda.ledger.server.sync;

import com.cireda.ledger.engine.partition.RecentRows;
import com.cireda.ledger.server.cluster.ResponderDelays;
import com.cireda.ledger.server.transport.wire.SyncRowBatch;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.SyncCommit;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Joins a sync's receipt with its pushed rows, which may arrive in any order. Thread-safe. */
public final class SyncRowCollector {
  /** How long rows wait for a receipt, which may be lost. */
  private static final long ORPHAN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Map<Long, PendingSync> syncsByIndex = new ConcurrentHashMap<>();
  private final Queue<PendingSync> readySyncs = new ConcurrentLinkedQueue<>();
  private final ResponderDelays delays;

  public SyncRowCollector(ResponderDelays delays) {
    this.delays = delays;
  }

  /** Completes with the rows of {@code partitionCount} partitions, or fewer once it has expired. */
  public CompletableFuture<SyncCommit> collectRows(Cluster.Commit commit, int partitionCount) {
    delays.recordCommit(commit.position().index());
    // Within compute, so that it cannot be removed as an orphan meanwhile.
    PendingSync sync =
        syncsByIndex.compute(
            commit.position().index(),
            (_, known) -> {
              PendingSync pending = known == null ? new PendingSync() : known;
              pending.partitionCount = partitionCount;
              pending.startNanos = System.nanoTime();
              pending.commit = commit;
              return pending;
            });
    if (closeIfReady(sync, false)) {
      sync.completeResult();
    }
    return sync.result;
  }

  void addRows(long index, int partition, List<byte[]> rows, ByteString recentRows) {
    PendingSync sync = syncsByIndex.computeIfAbsent(index, _ -> new PendingSync());
    synchronized (sync) {
      // Of two responders, the first one's rows count.
      if (!sync.isClosed
          && sync.rowsByPartition.putIfAbsent(partition, rows) == null
          && !recentRows.isEmpty()) {
        sync.recentRowsByPartition.put(partition, recentRows.toByteArray());
      }
    }
    if (closeIfReady(sync, false)) {
      readySyncs.add(sync);
    }
  }

  /** Waking a gateway for each sync would let it preempt the thread that is adding the others. */
  void completeReadySyncs() {
    for (PendingSync sync; (sync = readySyncs.poll()) != null; ) {
      sync.completeResult();
    }
  }

  public void addBatch(SyncRowBatch batch) {
    if (!batch.getNodeId().isEmpty()) {
      delays.recordRows(batch.getNodeId(), batch.getItems(0).getIndex());
    }
    for (SyncRowBatch.Item item : batch.getItemsList()) {
      addRows(
          item.getIndex(),
          item.getPartition(),
          item.getRowsList().stream().map(ByteString::toByteArray).toList(),
          item.getRecentRows());
    }
    completeReadySyncs();
  }

  /** Ends the wait of the syncs that were committed more than {@code timeoutNanos} ago. */
  void expireSyncs(long timeoutNanos) {
    long nowNanos = System.nanoTime();
    syncsByIndex.forEach((index, sync) -> {
      if (nowNanos - sync.startNanos > timeoutNanos) {
        if (closeIfReady(sync, true)) {
          sync.completeResult();
        }
        syncsByIndex.computeIfPresent(
            index,
            (_, current) ->
                current.commit == null && nowNanos - current.startNanos > ORPHAN_LIFETIME_NANOS
                    ? null
                    : current);
      }
    });
  }

  private boolean closeIfReady(PendingSync sync, boolean hasExpired) {
    Cluster.Commit commit;
    synchronized (sync) {
      commit = sync.commit;
      if (commit == null
          || sync.isClosed
          || (!hasExpired && sync.rowsByPartition.size() < sync.partitionCount)) {
        return false;
      }
      sync.isClosed = true;
    }
    syncsByIndex.remove(commit.position().index());
    return true;
  }

  private static final class PendingSync {
    final Map<Integer, List<byte[]>> rowsByPartition = HashMap.newHashMap(24);
    final Map<Integer, byte[]> recentRowsByPartition = new HashMap<>();
    final CompletableFuture<SyncCommit> result = new CompletableFuture<>();
    volatile long startNanos = System.nanoTime();
    volatile Cluster.@Nullable Commit commit;
    int partitionCount;
    boolean isClosed;

    void completeResult() {
      result.complete(
          new SyncCommit(Objects.requireNonNull(commit), rowsByPartition, this::findRecentRow));
    }

    private byte @Nullable [] findRecentRow(int partition, byte[] key) {
      byte[] pushed = recentRowsByPartition.get(partition);
      return pushed == null ? null : RecentRows.findPushedRow(pushed, key);
    }
  }
}
