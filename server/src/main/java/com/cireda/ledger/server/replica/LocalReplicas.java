package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.log.LogForkedException;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.service.transaction.LedgerException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's open replicas. {@link ReplicaSupervisor} changes them; any thread may look. */
public final class LocalReplicas {
  /** The leader commits a tick whenever the log is idle, so this silence means no leader. */
  private static final Duration MAX_LOG_SILENCE = Duration.ofSeconds(3);

  private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(4);

  private final AtomicReferenceArray<@Nullable PartitionReplica> partitions;
  private volatile @Nullable ApplyLoop applyLoop;
  private volatile Topology closedTopology = Topology.NONE;

  public LocalReplicas(int partitionCount) {
    partitions = new AtomicReferenceArray<>(partitionCount);
  }

  /** Returns the catalog, or throws {@code UNAVAILABLE} while it is being opened or rebuilt. */
  public CatalogReplica getCatalog() {
    return requireApplyLoop().getCatalog();
  }

  /** Whether the catalog, and so the topology, has caught up since it was opened. */
  public boolean isCaughtUp() {
    ApplyLoop current = applyLoop;
    return current != null && current.getCatalog().isCaughtUp();
  }

  /** Whether the catalog has caught up and its digest is confirmed. */
  public boolean isCatalogServing() {
    ApplyLoop current = applyLoop;
    return current != null && current.getCatalog().isServing();
  }

  public boolean isReceivingEntries() {
    return hasReceivedEntryWithin(MAX_LOG_SILENCE);
  }

  public boolean hasReceivedEntryWithin(Duration interval) {
    ApplyLoop current = applyLoop;
    return current != null && System.nanoTime() - current.getLastEntryNanos() < interval.toNanos();
  }

  /** Waits until the catalog has reached {@code index}, or throws {@code UNAVAILABLE}. */
  public void awaitCatalog(long index) {
    long deadlineNanos = System.nanoTime() + CATALOG_TIMEOUT.toNanos();
    try {
      if (requireApplyLoop().getRouter().awaitIndex(index, deadlineNanos)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new LedgerException(
        LedgerException.Code.UNAVAILABLE, "this node has not reached index " + index);
  }

  /**
   * Submits an entry. If it commits at an index that this node had applied before, the log has lost
   * entries: the replicas stop, and the result fails, since they would answer for that index.
   */
  public CompletableFuture<Receipt> submitAfterApplied(
      Supplier<CompletableFuture<Receipt>> submission) {
    ApplyLoop current = applyLoop;
    long appliedIndex = current == null ? 0 : current.getRouter().getPosition().index();
    return submission
        .get()
        .thenApply(receipt -> {
          if (current != null && receipt.index() <= appliedIndex) {
            var fork = new LogForkedException(appliedIndex);
            current.getCatalog().fail(fork);
            throw fork;
          }
          return receipt;
        });
  }

  /**
   * Whether {@code entry} and the last applied one cannot be in one log, whose system time rises
   * with the index. After a vouch, that can show before this node's tail has seen the fork.
   */
  public boolean contradictsEntry(Position entry) {
    Position applied = getPosition();
    return applied.index() > 0
        && entry.index() > 0
        && Long.compare(applied.index(), entry.index())
            != Long.compare(applied.systemTime(), entry.systemTime());
  }

  /** Returns the latest topology that this process has seen. */
  public Topology getTopology() {
    ApplyLoop current = applyLoop;
    return current == null ? closedTopology : current.getCatalog().getTopology();
  }

  /** Returns the catalog's position, or index 0 while it is closed. */
  public Position getPosition() {
    ApplyLoop current = applyLoop;
    return current == null ? new Position(0, 0) : current.getRouter().getPosition();
  }

  /** Returns the index and time up to which all serving replicas have applied every entry. */
  public Position getAppliedBound() {
    Position bound = getPosition();
    for (PartitionReplica replica : listPartitions()) {
      Position applied = replica.getAppliedBound();
      if (replica.isCaughtUp() && applied.index() < bound.index()) {
        bound = applied;
      }
    }
    return bound;
  }

  /** Returns the size of the entries dispatched since the catalog was opened. */
  public long getLogOffset() {
    ApplyLoop current = applyLoop;
    return current == null ? 0 : current.getRouter().getLogOffset();
  }

  public @Nullable PartitionReplica findPartition(int partition) {
    return partitions.get(partition);
  }

  @Nullable Replica findReplica(int storeId) {
    if (storeId != Replica.CATALOG_ID) {
      return findPartition(storeId);
    }
    ApplyLoop current = applyLoop;
    return current == null ? null : current.getCatalog();
  }

  public List<PartitionReplica> listPartitions() {
    var open = new ArrayList<PartitionReplica>();
    for (int partition = 0; partition < partitions.length(); partition++) {
      PartitionReplica replica = partitions.get(partition);
      if (replica != null) {
        open.add(replica);
      }
    }
    return open;
  }

  /** Lists the open partitions, and then the catalog. */
  public List<Replica> listReplicas() {
    var open = new ArrayList<Replica>(listPartitions());
    ApplyLoop current = applyLoop;
    if (current != null) {
      open.add(current.getCatalog());
    }
    return open;
  }

  @Nullable ApplyLoop getApplyLoop() {
    return applyLoop;
  }

  void setApplyLoop(@Nullable ApplyLoop next) {
    closedTopology = getTopology();
    applyLoop = next;
  }

  void setPartition(int partition, @Nullable PartitionReplica replica) {
    partitions.set(partition, replica);
  }

  private ApplyLoop requireApplyLoop() {
    ApplyLoop current = applyLoop;
    if (current == null || current.getCatalog().isStopped()) {
      throw new LedgerException(LedgerException.Code.UNAVAILABLE, "the catalog is not open");
    }
    return current;
  }
}
